package tradefile

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
)

const (
	splitHeader = "id;op;receipts;quantities;note\n"
	issueHeader = "id;op;ledger;owner;kind;quantity;warrant\n"
)

func requireInvalidFile(t *testing.T, text, cause string) {
	t.Helper()
	if _, err := readTrades(text); !errors.Is(err, client.ErrInvalidFile) || !strings.Contains(err.Error(), cause) {
		t.Errorf("%.200q: error is %v, expected %q", text, err, cause)
	}
}

func TestAmbiguousRowsRejectTheFile(t *testing.T) {
	for text, cause := range map[string]string{
		splitHeader + "1;split;$X;12.500 kg;\n":                      `line 2: quantities: "12.500" is ambiguous`,
		splitHeader + "1;split;$X;1.5t;\n2;split;$Y;1,5t;\n":         "conflicts with the decimal mark",
		splitHeader + "1;split;$X;10t;5t;\n":                         "quote cells that contain ';'",
		splitHeader + "1;split;$X;1t;\"urgent\n2;split;$Y;1t;12\"\n": "quotation marks enclose",
		"1;split;$X;1t;\n" + splitHeader + "2;split;$Y;1t;\n":        "row 1 has data",
		"1;spilt;$X;1t;\n" + splitHeader + "2;split;$Y;1t;\n":        "row 1 has data",
		issueHeader + "1;issue;0;a;tin/A;1t;4711001.0\n":             "number or date format",
		issueHeader + "1;issue;0;a;tin/A;1t;Dez 24\n":                "number or date format",
		issueHeader + "1;issue;0;a;tin/A;1t;2.02701E+11\n":           "scientific notation",
		issueHeader + "1;issue;0;a;tin/A;1t;n/a\n":                   "placeholder",
		issueHeader + "1;issue;0;a;tin/A;1t;nan\n":                   "missing value",
		issueHeader + "1;issue;NaN;a;tin/A;1t;W\n":                   "missing value",
		issueHeader + "1;issue;0;a;tin/nan;1t;W\n":                   "missing value",
		splitHeader + "1;split;$X;1t" + strings.Repeat(";", 5<<20):   "exceeds the limit",
	} {
		requireInvalidFile(t, text, cause)
	}
}

func TestTruncatedLastCellRejectsTheFile(t *testing.T) {
	for column, value := range map[string]string{"expected_version": "", "from_owner": "a", "from_ledger": "1", "confirmed": "", "deadline": "1m", "reference": "x"} {
		requireInvalidFile(t, "id,op,receipts,to_ledger,"+column+"\n1,transfer,$X,0,"+value, "may be truncated")
	}
}

func TestQuantitiesFollowTheDecimalMarkOfTheFile(t *testing.T) {
	for cell, expected := range map[string][]string{
		"12.500 kg|1.024,5 kg": {"12500 kg", "1024.5 kg"},
		"12,500kg|1,024.5kg":   {"12500kg", "1024.5kg"},
		// The text is part of the idempotency fingerprint, so a decimal point leaves it unchanged.
		"12.500  kg|0.50t|.5t": {"12.500  kg", "0.50t", ".5t"},
	} {
		trades, err := readTrades("Date;2027-01-08;;;\n" + splitHeader + "1;split;$X;" + cell + ";\n")
		if err != nil {
			t.Fatal(err)
		}
		if actual := trades[0].Operation.(*wallet.Split).Quantities; !slices.Equal(actual, expected) {
			t.Errorf("quantities are %q, expected %q", actual, expected)
		}
	}
}

func TestEmptyColumnsTakeNoMemoryPerRow(t *testing.T) {
	const rowCount, maxAllocatedBytes = 500, 32 << 20
	text := []byte(strings.TrimSpace(issueHeader) + strings.Repeat(";", 16_000) + "\n")
	for index := range rowCount {
		text = fmt.Appendf(text, "T%d;issue;0;a;tin/A;1t;W%d\n", index, index)
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	trades, err := readTrades(string(text))
	runtime.ReadMemStats(&after)
	if allocated := after.TotalAlloc - before.TotalAlloc; err != nil || len(trades) != rowCount || allocated > maxAllocatedBytes {
		t.Errorf("%d trades took %d bytes with error %v, expected %d in at most %d bytes", len(trades), allocated, err, rowCount, maxAllocatedBytes)
	}
}
