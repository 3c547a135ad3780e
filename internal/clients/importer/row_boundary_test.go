package importer

import (
	"strings"
	"testing"
)

const attributeHeader = "warrant,commodity,grade,owner,unit,quantity,brand,remarks"

func TestShiftedCellsAreRefused(t *testing.T) {
	const validRow, shiftedRow = "W1,tin,A,bob,kg,980,MSC,\n", "W2,tin,A,bob,kg,24,950,MSC,\n"
	for _, text := range []string{"\n" + shiftedRow, "\n" + validRow + shiftedRow, ",\n" + validRow + shiftedRow, ",,\n" + shiftedRow + validRow} {
		requireRefusal(t, attributeHeader+text, "quote cells that contain ','")
	}
}

func TestOwnerThatMayBeTruncatedIsRefused(t *testing.T) {
	for _, owner := range []string{"alice", "abe", "tess"} {
		requireRefusal(t, header+"W1,tin,A,1,t,"+owner, "may be truncated")
	}
}

func TestNoRowIsSkippedSilently(t *testing.T) {
	for _, row := range []string{"AL-1,tin,A,25,t,bob", "AL-1,tin,,25,ton,", "AL-1,tin,A,,t,bob", "AL-1,\"tin\n\",A,25,t,bob"} {
		requireRefusal(t, "Stock\n"+row+"\n"+header+"ZN-1,tin,A,25,t,bob\n", "row 2 has data, but is above the header")
	}
	for _, text := range []string{
		"\nW1,tin,A,bob,t,1,MSC,\"\nW2,tin,A,bob,t,1,MSC,\"\n",
		"\nW1,tin,A,bob,t,1,\",\nW2,tin,A,bob,t,1,\",\n",
		"\nW1, tin, A, bob, t, 1, \", x\nW2, tin, A, bob, t, 1, \", x\n",
		",\"size\nW1,tin,A,bob,t,1,MSC,,12\"\nW2,tin,A,bob,t,1,MSC,,\n",
	} {
		requireRefusal(t, attributeHeader+text, "quotation marks enclose")
	}
}

func TestDateFormatsOfWarrantNumbersAreRefused(t *testing.T) {
	for number := range strings.SplitSeq("Dez 24|déc-24|déc.-24|03/01/24|2024-03-01|2024/3/1|01. Mrz|Jan 24|Mar-2024|01.03.24|3/1/2024 0:00|"+
		"01-03-2024|1-ene|1 March 2024|March 1, 2024|01.мар|3月1日|12:30:00|3/1/24 12:00 AM|2024-03-01T00:00:00", "|") {
		requireRefusal(t, buildFile(columnWarrant, number), "number or date format")
	}
}

func TestShortenedWarrantNumbersAreRefused(t *testing.T) {
	for number, cause := range map[string]string{
		"2024.10": "number or date format", "+4711": "number or date format", "0108.1": "number or date format", "340123451234567000": "rounded",
	} {
		requireRefusal(t, buildFile(columnWarrant, number), cause)
	}
	requireRefusal(t, "lot,"+header+"2027010912345678,340123451234567000,tin,A,1,t,bob\n", "rounded")
}

func TestUnambiguousLayoutsAreAccepted(t *testing.T) {
	for _, text := range []string{
		header + "W1,tin,A,1,t,bob,,\nW2,tin,A,1,t,bob",
		"Report,Stock,Date,2027-01-08,User,bob\nNummer,Ware,Sorte,Menge,Einheit,Halter\n" + buildFile(columnWarrant, "12-2024", "3-1-24"),
		buildFile(columnWarrant, "3401234512345670", "3401234512345671"),
		buildFile(columnWarrant, "MAG-12", "2024-17-01"),
		attributeHeader + "\nW1,tin,A,bob,t,1,MSC,\"Lots\n1, 2, 3, a, b, c, d, e, f\"\nW2,tin,A,bob,t,1,MSC,\n",
		"remarks," + header + "\"first\nsecond\",W1,tin,A,1,t,bob\n,W2,tin,A,1,t,bob\n",
	} {
		if file, err := parseText(text, Options{}); err != nil || len(file.Warrants) != 2 {
			t.Errorf("file %q: result is %+v with error %v, expected 2 warrants", text, file, err)
		}
	}
}
