package table

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

// The first spill file has all spilled records, and each later one the changes of one
// checkpoint. One file replaces them when there are maxSpillFileCount, or half of their bytes are obsolete.
const (
	maxSpillFileCount = 128
	// spilledFrameOverhead is the size, kind and name hash of a frame.
	spilledFrameOverhead = frameSizeBytes + 1 + 4
)

func (c *Checkpoint) writeSpillFile(createFile storagetypes.CreateFileFunc) error {
	var liveBytes, storedBytes, changeCount int
	for _, t := range c.tables {
		liveBytes += int(t.counters.spilledBytes) + t.counters.spilledCount*spilledFrameOverhead
		changeCount += len(t.changedSpilledKeys)
	}
	for _, file := range c.stored.spillFiles {
		storedBytes += int(file.Description().SizeBytes)
	}
	if storedBytes > 2*liveBytes || len(c.stored.spillFiles) == maxSpillFileCount {
		storagetypes.ReleaseFiles(c.stored.spillFiles)
		c.stored.spillFiles = nil
	}
	writeTable, hasRecords := c.writeChangedSpilled, changeCount > 0
	if len(c.stored.spillFiles) == 0 {
		writeTable, hasRecords = c.writeAllSpilled, liveBytes > 0
	}
	if !hasRecords {
		return nil
	}
	file, err := storagetypes.WriteFile(createFile, storagetypes.AccessSequential, func(output *storagetypes.ChunkWriter) (err error) {
		for index := 0; index < len(c.tables) && err == nil; index++ {
			err = writeTable(output, &c.tables[index])
		}
		return err
	})
	if err != nil {
		return err
	}
	c.stored.spillFiles = append(c.stored.spillFiles, file)
	return nil
}

func (c *Checkpoint) writeAllSpilled(output *storagetypes.ChunkWriter, t *tableCheckpoint) error {
	if t.counters.spilledCount == 0 {
		return nil // The overflow may still hold frozen records.
	}
	return c.spilled.scanTable(t.table.id, func(key, value []byte) error {
		return t.table.writeSpilledFrame(output, frameSpilledPut, key, value)
	})
}

func (c *Checkpoint) writeChangedSpilled(output *storagetypes.ChunkWriter, t *tableCheckpoint) error {
	for _, key := range slices.Sorted(maps.Keys(t.changedSpilledKeys)) {
		value, found, err := c.spilled.getRecord(t.table.id, []byte(key))
		if err != nil {
			return err
		}
		kind := byte(frameSpilledDelete)
		if found {
			kind = frameSpilledPut
		}
		if err := t.table.writeSpilledFrame(output, kind, []byte(key), value); err != nil {
			return err
		}
	}
	return nil
}

func (s *schema) writeSpilledFrame(output *storagetypes.ChunkWriter, kind byte, key, value []byte) error {
	return writeFrame(output, kind, func(buffer []byte) []byte {
		return append(append(binary.BigEndian.AppendUint32(buffer, s.nameHash), key...), value...)
	})
}
