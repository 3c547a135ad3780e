package faults

import (
	"encoding/binary"
	"slices"

	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/label"
)

// lateAnswerSize is that of an encoded LateAnswer in state.SettingLateAnswers.
const lateAnswerSize = 1 + 2*state.HeightSize

// LateAnswer is an exporter's last answer to an overdue challenge. It lets a client report a dispute that has ended.
type LateAnswer struct {
	Exporter                   label.LedgerID
	OpenedHeight, AnswerHeight uint64
}

func (r *Rules) maybeRecordLateAnswer(answered *OpenChallenge) {
	if !answered.IsOverdue() {
		return
	}
	exporter := byte(answered.Challenge.Gap.Exporter)
	value := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{exporter}, answered.openedHeight), r.Block.Height)
	for entry := range slices.Chunk(r.GetSetting(state.SettingLateAnswers), lateAnswerSize) {
		if entry[0] != exporter {
			value = append(value, entry...)
		}
	}
	r.PutSetting(state.SettingLateAnswers, value)
}

// ListLateAnswers returns at most one LateAnswer per exporter.
func (r *Records) ListLateAnswers() (answers []LateAnswer) {
	for entry := range slices.Chunk(r.shared.GetSetting(state.SettingLateAnswers), lateAnswerSize) {
		answers = append(answers, LateAnswer{label.LedgerID(entry[0]), binary.BigEndian.Uint64(entry[1:]), binary.BigEndian.Uint64(entry[1+state.HeightSize:])})
	}
	return answers
}
