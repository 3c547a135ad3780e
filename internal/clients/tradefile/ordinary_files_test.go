package tradefile

import (
	"strings"
	"testing"
)

func TestOrdinaryFilesLoad(t *testing.T) {
	for _, text := range []string{
		header + "T1,transfer,\"$X\n$Y\",a," + strings.Repeat("b0", 32) + "\n",
		"receipts,id,op\n\"$X\n$Y\",T1,transfer\n",
		"id,op,receipts,to_ledger,reference\nT1,transfer,\"$X\n$Y\",0,PO#12\n",
		"id,op,receipts,to_ledger,note\nT1,transfer,$X,0,\"Deliver to\nAntwerp, shed 4, door#2\"\n",
		"Trades,2027-01-08,Batch#12\n" + header + "T1,transfer,$X,a,b\n",
		header + "2027-01-08T09:30:00Z-17,transfer,$X,a,b\n",
		header + "2027-01-08 09:30 copper 4,transfer,$X,a,b\n",
	} {
		if trades, err := readTrades(text); err != nil || len(trades) != 1 {
			t.Errorf("%q has %d trades with error %v, expected 1", text, len(trades), err)
		}
	}
}

func TestTimestampAsWholeIDRejectsTheFile(t *testing.T) {
	for _, suffix := range []string{"", ".000", "Z", " UTC", "+00", "+01:00", "-0500", " a. m."} {
		requireInvalidFile(t, header+"2027-01-08 00:00:00"+suffix+",transfer,$X,a,b\n", "number or date format")
	}
}

func TestIDsThatDifferInLeadingZerosRejectTheFile(t *testing.T) {
	requireInvalidFile(t, header+"0017,transfer,$X,a,b\n17,transfer,$X,b,c\n", `also in line 2, as "0017"`)
}
