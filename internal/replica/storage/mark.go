package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/codec"
)

const (
	// AnchorFileName is written only when a mark is bound to the data directory,
	// so its file identity stands for that of the directory.
	AnchorFileName = "ANCHOR"
	anchorMagic    = "TSRA"
	markMagic      = "TSRM"
	// markFormatVersion does not follow FormatVersion, because the mark outlives a return to an earlier release.
	markFormatVersion = 2
	// markFileBytes is one sector, so that a power loss cannot tear a write.
	markFileBytes = 512
)

// MarkLocation says where a replica keeps its high-water mark.
type MarkLocation struct {
	// Directory is outside the data directory, and Name is the file in it.
	Directory FS
	Name      string
	// ReadFileIdentity returns a value that survives restarts and writes of the
	// mark, but changes when the data directory or the mark is copied or overwritten.
	ReadFileIdentity func() (string, error)
	// Seal, unless nil, tells a change of the files' owner, mode or access time from a copy. Both change the file identity.
	Seal Seal
}

// Seal is a property of the anchor and the mark that every copy or overwrite destroys.
type Seal interface {
	// Apply seals both files, unless their file system cannot.
	Apply() error
	// RecordStamp follows each sync of the mark. Afterwards no mark with an earlier stamp is sealed.
	RecordStamp(stamp int64)
	// IsIntact reports whether both files are sealed, and are the ones that had fileIdentity.
	IsIntact(fileIdentity string) bool
}

// MarkFile stores a replica's high-water mark, and binds it to one data directory.
// It implements consensus.MarkStore. It is not safe for concurrent use.
type MarkFile struct {
	data     FS
	location MarkLocation
	file     File
	mark     []byte
	// fileIdentity is empty unless the mark is bound to data.
	fileIdentity string
	bindingErr   error
	// isSynced is set once this process has synced mark.
	isSynced bool
}

// OpenMark opens or creates the mark of the data directory, which the caller has locked.
func OpenMark(data FS, location MarkLocation) (*MarkFile, error) {
	file, err := location.Directory.Open(location.Name, ModeWrite)
	if err != nil {
		return nil, fmt.Errorf("open the high-water mark, which needs a writable mark_directory: %w", err)
	}
	m := &MarkFile{data: data, location: location, file: file}
	if err := m.loadMark(); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return m, nil
}

func (m *MarkFile) loadMark() error {
	content, readErr := readRange(m.file, 0, markFileBytes)
	names, listErr := m.data.List()
	if err := errors.Join(ignoreDamage(readErr), listErr); err != nil {
		return err
	}
	body, err := parseEnvelope(m.location.Name, markMagic, content)
	if errors.Is(err, ErrCorrupt) {
		// A directory without an anchor is new, or older than marks.
		if slices.Contains(names, AnchorFileName) {
			m.bindingErr = fmt.Errorf("its high-water mark %s is missing or damaged", m.location.Name)
		}
		return nil
	}
	if err != nil {
		return err
	}
	reader := codec.NewReader(body)
	expectedIdentity := string(reader.ReadBytes())
	m.mark = reader.ReadBytes()
	if err := reader.Finish(); err != nil || expectedIdentity == "" {
		return err
	}
	identity, err := m.location.ReadFileIdentity()
	switch seal := m.location.Seal; {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return err
	case seal != nil && seal.IsIntact(expectedIdentity):
		m.fileIdentity = expectedIdentity
	case identity == expectedIdentity:
		// Otherwise WriteMark seals the files. It also replaces the anchor, which a mark without a stamp would match forever.
		if seal == nil && hasStamp(content) {
			m.fileIdentity = identity
		}
	default:
		m.bindingErr = fmt.Errorf("it or its high-water mark %s was copied or overwritten", m.location.Name)
	}
	return nil
}

// Mark returns the last argument of WriteMark, or nil.
func (m *MarkFile) Mark() []byte { return m.mark }

// CheckBinding returns why the data directory may not be the one that the mark was written for.
func (m *MarkFile) CheckBinding() error { return m.bindingErr }

// WriteMark durably replaces the mark, and binds it to the data directory if it is not bound. A disk
// can make the log's last sync look like a torn tail, and only the mark then shows that a vote is missing.
func (m *MarkFile) WriteMark(mark []byte) error {
	if m.fileIdentity == "" {
		return m.BindMark(mark)
	}
	if m.isSynced && bytes.Equal(mark, m.mark) {
		return nil
	}
	m.mark = mark
	return m.writeFile()
}

// BindMark durably replaces the mark, and binds it to the data directory instead of any other.
func (m *MarkFile) BindMark(mark []byte) (err error) {
	// A mark without a file identity lets the next start complete an interrupted call.
	m.mark, m.fileIdentity, m.bindingErr = mark, "", nil
	if err := errors.Join(m.writeFile(), m.location.Directory.SyncDirectory()); err != nil {
		return err
	}
	if err := replaceFile(m.data, AnchorFileName, encodeEnvelope(anchorMagic, nil)); err != nil {
		return err
	}
	if m.location.Seal != nil {
		// Sealing changes the mark's ctime. Without a new stamp, the file identity could be that of an overwritten mark.
		if err := errors.Join(m.location.Seal.Apply(), m.writeFile()); err != nil {
			return err
		}
	}
	m.fileIdentity, err = m.location.ReadFileIdentity()
	if err != nil {
		return err
	}
	return m.writeFile()
}

func (m *MarkFile) writeFile() error {
	envelope := encodeVersionedEnvelope(markMagic, markFormatVersion, codec.AppendBytes(codec.AppendBytes(nil, []byte(m.fileIdentity)), m.mark))
	if len(envelope) > stampOffset {
		return fmt.Errorf("%s has %d bytes, limit is %d", m.location.Name, len(envelope), stampOffset)
	}
	var sector [markFileBytes]byte
	copy(sector[:], envelope)
	setStamp(sector[:], math.MaxInt64) // A stampedFile lowers it.
	_, err := m.file.WriteAt(sector[:], 0)
	err = errors.Join(err, m.file.Sync())
	m.isSynced = err == nil
	if m.isSynced && m.location.Seal != nil {
		m.location.Seal.RecordStamp(getStamp(sector[:]))
	}
	return err
}

// Close closes the mark's file.
func (m *MarkFile) Close() error { return m.file.Close() }
