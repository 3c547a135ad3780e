package table

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

// An increment has the slots that changed. It also has whole copies of the pages whose last whole
// copy is oldest, so that old increments become unnecessary without any write of all pages.
const (
	// Each changed byte pays for copying 1/rewriteDivisor bytes. The increments that a start
	// reads then hold up to 1+rewriteDivisor times the records' size (journal/checkpoints.md).
	rewriteDivisor = 2
	// maxIncrementCount bounds the increments in use, by a minimum of copying in each.
	maxIncrementCount = 256
)

// increment is the part of a Checkpoint for the records in memory.
type increment struct {
	sequence uint64
	// oldestSequence is that of the first increment that is still necessary.
	oldestSequence uint64
	sizeBytes      int
	pages          []incrementPage
	// file is set from writeFile until addFileTo.
	file storagetypes.DataFile
}

type incrementPage struct {
	nameHash     uint32
	class, index int
	slotSize     int
	changed      slotSet
	isWhole      bool
	capture      *pageCapture // nil if the increment has no slot of the page
	source       *slab        // valid only during the capture
}

func (p *incrementPage) getCopySequence() uint64 { return p.source.copySequences[p.index] }

func (p *incrementPage) getUsedSize() int { return p.source.getUsedSize(p.index) }

func (p *incrementPage) computeWrittenSize() int {
	if p.isWhole {
		return p.getUsedSize()
	}
	return p.changed.countSlots() * p.slotSize
}

func captureIncrement(tables []*Table, sequence uint64) increment {
	captured := increment{sequence: sequence, oldestSequence: sequence, pages: takeChangedSlots(tables)}
	selectWholePages(captured.pages)
	for index := range captured.pages {
		p := &captured.pages[index]
		if p.isWhole {
			p.source.copySequences[p.index] = sequence
		}
		captured.oldestSequence = min(captured.oldestSequence, p.getCopySequence())
		if size := p.computeWrittenSize(); size > 0 {
			captured.sizeBytes, p.capture = captured.sizeBytes+size, &pageCapture{}
			p.source.pages[p.index].addCapture(p.capture, p.getUsedSize())
		}
	}
	return captured
}

// takeChangedSlots lists all pages, and resets their changes.
func takeChangedSlots(tables []*Table) (pages []incrementPage) {
	for _, t := range tables {
		for class := range t.slabs {
			source := &t.slabs[class]
			source.resizeCopySequences()
			pages = slices.Grow(pages, source.countUsedPages())
			for index := range source.countUsedPages() {
				pages = append(pages, incrementPage{
					nameHash: t.nameHash, class: class, index: index, slotSize: source.slotSize, changed: source.getChangedSlots(index), source: source,
				})
			}
			source.changed = make(slotSet, 0, len(source.changed))
		}
	}
	return pages
}

func selectWholePages(pages []incrementPage) {
	var totalBytes, replacedBytes int
	candidates := make([]*incrementPage, 0, len(pages))
	for index := range pages {
		p := &pages[index]
		isNew, changedBytes := p.getCopySequence() == 0, p.computeWrittenSize()
		p.isWhole = isNew || 2*changedBytes >= p.getUsedSize()
		totalBytes += p.getUsedSize()
		if !isNew {
			replacedBytes += p.computeWrittenSize()
		}
		if !p.isWhole {
			candidates = append(candidates, p)
		}
	}
	slices.SortStableFunc(candidates, func(first, second *incrementPage) int {
		return cmp.Compare(first.getCopySequence(), second.getCopySequence())
	})
	budget := max(replacedBytes/rewriteDivisor, totalBytes/maxIncrementCount)
	for ; len(candidates) > 0 && budget >= 0; candidates = candidates[1:] {
		candidates[0].isWhole = true
		budget -= candidates[0].getUsedSize()
	}
}

func (i *increment) writeFile(createFile storagetypes.CreateFileFunc) (err error) {
	if i.file == nil {
		i.file, err = storagetypes.WriteFile(createFile, storagetypes.AccessSequential, i.writeFrames)
		i.pages = nil
	}
	return err
}

// addFileTo also releases the increments that this one makes unnecessary.
func (i *increment) addFileTo(stored *fileSet) {
	unusedCount := len(stored.increments) - int(i.sequence-i.oldestSequence)
	storagetypes.ReleaseFiles(stored.increments[:unusedCount])
	stored.increments, i.file = append(slices.Delete(stored.increments, 0, unusedCount), i.file), nil
}

func (i *increment) writeFrames(output *storagetypes.ChunkWriter) error {
	err := writeFrame(output, frameSequence, func(buffer []byte) []byte { return binary.AppendUvarint(buffer, i.sequence) })
	var slots []int
	for index := 0; index < len(i.pages) && err == nil; index++ {
		p := &i.pages[index]
		if p.capture == nil {
			continue
		}
		slots = slots[:0]
		if !p.isWhole {
			slots = p.changed.appendSlots(slots)
		}
		err = writeFrame(output, frameSlots, func(buffer []byte) []byte { return p.appendFrameBody(buffer, slots) })
		p.capture.releasePage()
	}
	return err
}

func (p *incrementPage) appendFrameBody(buffer []byte, slots []int) []byte {
	buffer = binary.BigEndian.AppendUint32(buffer, p.nameHash)
	buffer = codec.AppendCount(codec.AppendCount(codec.AppendCount(buffer, p.class), p.index), len(slots))
	if p.isWhole {
		return p.capture.appendPage(buffer)
	}
	nextSlot := 0
	for _, slot := range slots {
		buffer, nextSlot = codec.AppendCount(buffer, slot-nextSlot), slot+1
	}
	return p.capture.appendSlots(buffer, slots, p.slotSize)
}
