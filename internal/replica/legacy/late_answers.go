package legacy

import (
	"encoding/binary"
	"slices"

	"github.com/tevora-clearing/tessera/label"
)

// lateAnswerSize is that of an encoded LateAnswer in settingLateAnswers.
const lateAnswerSize = 1 + 2*heightSize

// LateAnswer is an exporter's last answer to an overdue challenge. It lets a client report a dispute that has ended.
type LateAnswer struct {
	Exporter                   label.LedgerID
	OpenedHeight, AnswerHeight uint64
}

func (l *Ledger) maybeRecordLateAnswer(answered *OpenChallenge) {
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

// ListLateAnswers returns at most one LateAnswer per exporter.
func (l *Ledger) ListLateAnswers() (answers []LateAnswer) {
	for entry := range slices.Chunk(l.getSetting(settingLateAnswers), lateAnswerSize) {
		answers = append(answers, LateAnswer{label.LedgerID(entry[0]), binary.BigEndian.Uint64(entry[1:]), binary.BigEndian.Uint64(entry[1+heightSize:])})
	}
	return answers
}
