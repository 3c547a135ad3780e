package consensus

import "testing"

func TestStateWithoutUnjoinedField(t *testing.T) {
	for encoded, expected := range map[string]State{
		"\x00\x00\x00\x00\x01": {Unused: true, Unjoined: allReplicas},
		"\x05\x06\x00\x00\x00": {View: 5, RequestedView: 6},
	} {
		if state, err := ParseState([]byte(encoded)); err != nil || state != expected {
			t.Errorf("ParseState(%x) = %+v, %v, expected %+v", encoded, state, err, expected)
		}
	}
}
