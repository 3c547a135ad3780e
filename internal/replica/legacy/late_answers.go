package legacy

import (
	"encoding/binary"
	"slices"
)

// lateAnswerSize is that of an entry of settingLateAnswers: an exporter, and the heights of a challenge and its answer.
const lateAnswerSize = 1 + 2*heightSize

func (l *Ledger) maybeRecordLateAnswer(answered *openChallenge) {
	if l.rulesVersion < rulesVersion3 || !answered.IsOverdue() {
		return
	}
	exporter := byte(answered.Challenge.Gap.Exporter)
	value := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{exporter}, answered.openedHeight), l.block.Height)
	for entry := range slices.Chunk(l.getSetting(settingLateAnswers), lateAnswerSize) {
		if entry[0] != exporter {
			value = append(value, entry...)
		}
	}
	l.settings.Put([]byte{settingLateAnswers}, value)
}
