package identifier

import (
	"slices"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/japanese"
	"golang.org/x/text/encoding/korean"
	"golang.org/x/text/encoding/simplifiedchinese"
	"golang.org/x/text/encoding/traditionalchinese"
	"golang.org/x/text/unicode/norm"
)

func TestUTF8InAnyLegacyEncodingMayBeMisdecodingOfTheOriginal(t *testing.T) {
	encodings := slices.Concat(charmap.All, japanese.All, korean.All, traditionalchinese.All, []encoding.Encoding{simplifiedchinese.GBK})
	for _, legacy := range encodings {
		if ascii, _ := legacy.NewDecoder().String("A-1"); ascii != "A-1" {
			continue // A program cannot even find the columns of an EBCDIC file.
		}
		for _, number := range []string{"MALMÖ-1", "KRAKÓW-3", "КУРСК-4", "上海-5", "沪A-0042", "Ｗ–１", "W–1", "ΑΘΗΝΑ/7", "دبي-1", "부산_B2", "MÜNCHEN 12"} {
			for _, saved := range []string{number, norm.NFD.String(number)} {
				for count := 1; count <= 2; count++ {
					saved, _ = legacy.NewDecoder().String(saved) // It replaces invalid bytes.
					if !MayBeMisdecodingOf(saved, number) || !MayBeMisdecodingOf(number, saved) {
						t.Errorf("%q, decoded %d times as %v, is %q, which does not match it", number, count, legacy, saved)
					}
				}
			}
		}
	}
}

func TestMayBeMisdecodingOf(t *testing.T) {
	for pair, expected := range map[[2]string]bool{
		{"КУРСК-4", "ÊÓÐÑÊ-4"}: true, {"GDAŃSK-17", "GDAÑSK-17"}: true, {"GDAŃSK-17", "GDA?SK-17"}: true, {"MALMÖ-1", "malmÃ– 1"}: true,
		{"MALMÖ-1", "MALMÖ-2"}: false, {"MALMÖ-1", "KÖLN-1"}: false, {"MALMÖ-1", "MALMO-1"}: false, {"MALMÖ-1", "MÖLNDAL-1"}: false,
		{"上海-5", "天津-5"}: false, {"А-5", "Б-5"}: false, {"沪A-5", "沪B-5"}: false, {"MALMÖ-5", "КУРСК-5"}: false,
	} {
		if actual := MayBeMisdecodingOf(pair[0], pair[1]); actual != expected {
			t.Errorf("MayBeMisdecodingOf(%q, %q) is %t, expected %t", pair[0], pair[1], actual, expected)
		}
	}
}
