package bucket

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/internal/replica/compaction"
	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/proof"
)

const (
	// maxUploadBatch is the most files that share one change of the root.
	maxUploadBatch    = 16
	uploadConcurrency = 4
	// maxVerificationAge is how long a read-back counts. A file that is evicted later is read back again.
	maxVerificationAge = 10 * time.Minute
)

// advanceUploads uploads the oldest files that the bucket lacks, and evicts those beyond the retention size.
func (a *Archive) advanceUploads() (pause time.Duration, _ error) {
	uploadCount, err := a.uploadBacklog()
	err = errors.Join(err, a.maybeEvictSegment())
	for evictionCount := 0; evictionCount < 2*maxUploadBatch; evictionCount++ {
		file, isFound := a.store.FindEvictableFile()
		if !isFound && uploadCount == 0 {
			return pollInterval, err
		}
		if !isFound {
			break
		}
		if evictionErr := a.evictFile(file); evictionErr != nil {
			return 0, errors.Join(err, evictionErr)
		}
	}
	return 0, err
}

func (a *Archive) uploadBacklog() (fileCount int, _ error) {
	if current := a.root.Load(); len(a.store.ListUploadBacklog(1)) == 0 && (current == nil || a.checkChain(current) == nil) {
		return 0, nil
	}
	if _, err := a.refreshRoot(); err != nil {
		return 0, err
	}
	return a.uploadFiles(a.store.ListUploadBacklog(maxUploadBatch))
}

// uploadFiles records the files that succeed, even if others fail.
func (a *Archive) uploadFiles(files []storage.LocalFile) (fileCount int, _ error) {
	lastHeaders, errs := make([]proof.Header, len(files)), make([]error, len(files))
	var uploads errgroup.Group
	uploads.SetLimit(uploadConcurrency)
	for index, file := range files {
		uploads.Go(func() error {
			lastHeaders[index], errs[index] = a.readHeader(file.UsedHeights.EndHeight - 1)
			if errs[index] == nil {
				errs[index] = a.uploadFile(file)
			}
			return errs[index]
		})
	}
	uploadErr := uploads.Wait()
	if !slices.Contains(errs, nil) {
		return 0, uploadErr
	}
	err := a.changeRoot(func(next *root) {
		for index, file := range files {
			if errs[index] == nil {
				hash := lastHeaders[index].Hash()
				a.caches.ownHeaders.Add(string(hash[:]), struct{}{})
				next.addBlocks(file.UsedHeights, file.FirstTime, hash)
				next.Writers[a.writer] = max(next.Writers[a.writer], file.EndHeight)
			}
		}
	})
	return len(files), errors.Join(uploadErr, err)
}

// uploadFile writes a file and its table, and reads both back. It can replace only objects with the same
// blocks, because a file's name has a random salt.
func (a *Archive) uploadFile(file storage.LocalFile) error {
	first, err := a.store.ReadEntry(file.FirstHeight)
	if err != nil {
		return err
	}
	t := &table{hasCertifiedContents: compaction.HasCertifiedContents(&first)}
	err = file.VisitFrames(func(heights storage.HeightRange, offset int64, frame []byte) {
		t.chunks = append(t.chunks, newChunk([2]uint64{heights.FirstHeight, heights.EndHeight}, offset, frame))
	})
	if err != nil {
		return err
	}
	slices.Reverse(t.chunks)
	uploaded := uploadedFile{file.ArchiveFile, a.writer}
	content, err := file.Open()
	if err != nil {
		return err
	}
	if err := errors.Join(a.config.Objects.WriteObject(a.ctx, formatFileName(uploaded), content, file.SizeBytes), content.Close()); err != nil {
		return err
	}
	if err := a.writeTable(formatFileTableName(uploaded), t); err != nil {
		return err
	}
	isIntact, err := a.readBackFile(uploaded)
	if err == nil && !isIntact {
		return fmt.Errorf("%s was read back with other contents than were written", formatFileName(uploaded))
	}
	return err
}

func (a *Archive) readBackFile(file uploadedFile) (isIntact bool, _ error) {
	intact, err := a.verifyFile(file, file.HeightRange)
	if err != nil || !intact.ContainsRange(file.HeightRange) {
		return false, err
	}
	a.caches.verificationTimes.Add(formatFileTableName(file), time.Now())
	a.updateDamage(file.HeightRange, nil)
	return true, nil
}

// maybeEvictSegment first reads the objects with the segment's blocks. Damage keeps the segment.
func (a *Archive) maybeEvictSegment() error {
	heights, isFound := a.store.FindEvictableSegment()
	if !isFound {
		return nil
	}
	if err := a.checkBlocks(heights); err != nil {
		return err
	}
	a.store.EvictSegment(heights)
	a.onChange()
	return nil
}

// evictFile deletes a local file once its own object is known to be intact. It uploads the file if that
// is not so, as when the bucket has its blocks in other files, or has lost the object since.
func (a *Archive) evictFile(file storage.LocalFile) error {
	isIntact, err := a.isRecordedAndIntact(file.ArchiveFile)
	if err == nil && !isIntact {
		_, err = a.refreshRoot()
	}
	if err == nil && !isIntact {
		_, err = a.uploadFiles([]storage.LocalFile{file})
	}
	if err != nil {
		return err
	}
	return file.Evict()
}

// isRecordedAndIntact reports whether a later process could read local from the bucket.
func (a *Archive) isRecordedAndIntact(local storage.ArchiveFile) (isIntact bool, _ error) {
	for file, err := range a.iterateFiles(newRange(local.EndHeight-1, local.EndHeight)) {
		switch verifiedAt, _ := a.caches.verificationTimes.Peek(formatFileTableName(file)); {
		case err != nil || file.EndHeight > local.EndHeight:
			return false, err
		case file.Name != local.Name || !a.root.Load().hasFile(file):
		case time.Since(verifiedAt) < maxVerificationAge:
			_, err = a.verifyFileSize(file)
			isIntact, err = err == nil, ignoreDamage(err)
		default:
			isIntact, err = a.readBackFile(file)
		}
		if isIntact || err != nil {
			return isIntact, err
		}
	}
	return false, nil
}
