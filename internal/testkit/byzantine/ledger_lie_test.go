package byzantine

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestLieSurvivesEncodingAndCorruptingReplica(t *testing.T) {
	expected := Lie{
		Messages: []Forgery{{To: label.NewSet(1, 200), Encoded: []byte("forged")}}, ForkVictims: label.NewSet(70),
		Policy: &Policy{WithholdFrom: label.NewSet(130), WithheldKind: message.KindForget, EraseLabels: true}, Disclose: true, Flood: Flood{65, 255, 1000},
	}
	request, err := expected.BuildRequest(3)
	if err != nil {
		t.Fatal(err)
	}
	if lie, found := extractLie(&request); !found || !reflect.DeepEqual(lie, expected) {
		t.Errorf("extractLie returned %+v and %t, expected %+v", lie, found, expected)
	}
	liar, encoded := Replica{random: rand.New(rand.NewPCG(1, 1))}, request.AppendTo(nil)
	if !bytes.Equal(liar.flipBit(encoded), encoded) {
		t.Error("flipBit altered a lie")
	}
}

func TestUndecodableLiePanics(t *testing.T) {
	const emptyLieSize = 7
	for name, encoded := range map[string][]byte{
		"empty":          nil,
		"not compressed": bytes.Repeat([]byte{0xff}, 32),
		"truncated":      compressLie(make([]byte, emptyLieSize-1)),
		"trailing field": compressLie(make([]byte, emptyLieSize+1)),
	} {
		t.Run(name, func(t *testing.T) {
			request := message.Request{Kind: message.RequestRead, ReceiptIDs: []receipt.ID{lieMarker}}
			for chunk := range slices.Chunk(encoded, len(lieMarker)) {
				var id receipt.ID
				copy(id[:], chunk)
				request.ReceiptIDs = append(request.ReceiptIDs, id)
			}
			defer func() {
				if cause := fmt.Sprint(recover()); !strings.Contains(cause, "a lie does not decode") {
					t.Errorf("the panic is %s, expected one that names the lie", cause)
				}
			}()
			extractLie(&request)
		})
	}
}
