package bucket

import (
	"fmt"
	"iter"
	"path"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/internal/common/objectstore"
	"github.com/tevora-clearing/tessera/internal/replica/storage"
)

// An archive file is stored unchanged in blocks/GROUP, and its table in tables/GROUP under a name that starts with its
// last height. One listing thus finds the file of a height, and nothing that grows with the history is kept or rewritten.
const (
	// groupHeights is the number of last heights in one directory.
	groupHeights = 1 << 16
	// maxFileGroups is how many groups after that of a height its file can end.
	maxFileGroups = 2
	// firstListLimit suffices for a height unless many files overlap, and spares a search by time one round.
	firstListLimit = 32
	// verifyConcurrency is the number of frames that one verification fetches at a time.
	verifyConcurrency = 4
)

func formatGroupDirectory(kind string, group uint64) string {
	return fmt.Sprintf("%s/%010d", kind, group)
}

// uploadedFile is an archive file whose table one process has written.
type uploadedFile struct {
	storage.ArchiveFile
	writer uint64
}

func formatFileName(file uploadedFile) string {
	return path.Join(formatGroupDirectory("blocks", (file.EndHeight-1)/groupHeights), file.Name)
}

func formatFileTableName(file uploadedFile) string {
	return fmt.Sprintf("%s/%020d_%016x_%s.table", formatGroupDirectory("tables", (file.EndHeight-1)/groupHeights), file.EndHeight-1, file.writer, file.Name)
}

// parseOwnTableName takes a name without its directory. It reports false for a file that may be of another chain.
func (a *Archive) parseOwnTableName(name string) (file uploadedFile, isValid bool) {
	_, rest, _ := strings.Cut(strings.TrimSuffix(name, ".table"), "_")
	writer, fileName, _ := strings.Cut(rest, "_")
	file.writer, _ = strconv.ParseUint(writer, 16, 64) // After an error, the names differ.
	file.ArchiveFile, isValid = storage.ParseArchiveFile(fileName)
	return file, isValid && path.Base(formatFileTableName(file)) == name && (file.writer == a.writer || a.root.Load().hasFile(file))
}

// iterateFiles yields the files with one of heights, by ascending last height. Only their tables prove anything.
func (a *Archive) iterateFiles(heights storage.HeightRange) iter.Seq2[uploadedFile, error] {
	return func(yield func(uploadedFile, error) bool) {
		startAfter, limit := fmt.Sprintf("%020d", heights.FirstHeight), firstListLimit
		for group := heights.FirstHeight / groupHeights; group <= (heights.EndHeight-1)/groupHeights+maxFileGroups; {
			objects, err := a.config.Objects.ListObjects(a.ctx, formatGroupDirectory("tables", group), startAfter, limit)
			if err != nil {
				yield(uploadedFile{}, err)
				return
			}
			for _, file := range a.parseListing(objects) {
				if file.Overlaps(heights) && !yield(file, nil) {
					return
				}
			}
			if len(objects) < limit {
				group, startAfter = group+1, ""
			} else {
				startAfter, limit = objects[limit-1].Name, objectstore.MaxListLimit
			}
		}
	}
}

// parseListing remembers the first files, which spares a scan the listing for each of them.
func (a *Archive) parseListing(objects []objectstore.Object) (files []uploadedFile) {
	for _, object := range objects {
		if file, isValid := a.parseOwnTableName(object.Name); isValid {
			files = append(files, file)
		}
	}
	for _, file := range files[:min(len(files), firstListLimit)] {
		a.caches.listedFiles.Add(file.Name, file)
	}
	return files
}

// findListedFile returns a file that a recent listing has named for height. It may be gone or forged.
func (a *Archive) findListedFile(height uint64) (uploadedFile, bool) {
	for _, file := range slices.Backward(a.caches.listedFiles.Values()) {
		if file.Contains(height) {
			return file, true
		}
	}
	return uploadedFile{}, false
}

// storedFile is an archive file with its verified table, whose chunks are its frames.
type storedFile struct {
	uploadedFile
	*table
}

func (c chunk) getHeights() storage.HeightRange { return newRange(c.key[0], c.key[1]) }

// findFrame returns the index of the frame with a height of the file.
func (f *storedFile) findFrame(height uint64) int {
	return sort.Search(len(f.chunks), func(index int) bool { return f.chunks[index].getHeights().EndHeight > height })
}

func (a *Archive) loadFile(file uploadedFile) (*storedFile, error) {
	return a.caches.files.getOrFetch(file.Name, func() (*storedFile, error) {
		t, err := a.readTable(formatFileTableName(file))
		return &storedFile{file, t}, err
	})
}

// verifyFileSize reads the table, and checks that the object has the file's size.
func (a *Archive) verifyFileSize(file uploadedFile) (*table, error) {
	t, err := a.readTable(formatFileTableName(file))
	if err != nil {
		return nil, err
	}
	return t, a.checkObjectSize(formatFileName(file), file.SizeBytes)
}

// verifyFile fetches the frames with one of heights, and returns those that are intact.
func (a *Archive) verifyFile(file uploadedFile, heights storage.HeightRange) (intact storage.HeightSet, _ error) {
	t, err := a.verifyFileSize(file)
	if err != nil {
		return nil, ignoreDamage(err)
	}
	var mutex sync.Mutex
	reads, ctx := errgroup.WithContext(a.ctx)
	reads.SetLimit(verifyConcurrency)
	for _, frame := range t.chunks {
		if !frame.getHeights().Overlaps(heights) {
			continue
		}
		reads.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			_, err := a.readChunks(formatFileName(file), 0, frame)
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil {
				intact.AddRange(frame.getHeights())
			}
			return ignoreDamage(err)
		})
	}
	err = reads.Wait()
	return intact, err
}
