package identifier

import (
	"cmp"
	"strings"
	"unicode/utf8"
)

// maxHomoglyphSpellings bounds the lookups that a ledger makes for one identifier.
const maxHomoglyphSpellings = 27

// These tables are part of the execution rules, so they cannot come from a library that follows
// Unicode's confusables, which change between versions. They pair the letters as Fold returns them, by the shape of the capitals.
var (
	cyrillicByLatin = pairLetters("ABCEHIJKMOPSTXY", "авсеніјкморѕтху")
	greekByLatin    = pairLetters("ABEHIKMNOPTXYZ", "αβεηικμνορτχυζ")
	rareByLatin     = pairLetters("DFGHIJOQUVWY", "ԁϝԍһӏϳօԛսѵԝү")

	latinByHomoglyph = invertPairs(cyrillicByLatin, greekByLatin, rareByLatin, pairLetters("I", "ı"))
)

// homoglyphTable is indexed by a Latin letter, and has 0 for any byte without a homoglyph.
type homoglyphTable [256]rune

func pairLetters(latin, homoglyphs string) *homoglyphTable {
	pairs := new(homoglyphTable)
	for index, homoglyph := range []rune(homoglyphs) {
		pairs[latin[index]] = homoglyph
	}
	return pairs
}

func invertPairs(scripts ...*homoglyphTable) map[rune]rune {
	inverse := map[rune]rune{}
	for _, pairs := range scripts {
		for latin, homoglyph := range pairs {
			if homoglyph != 0 {
				inverse[homoglyph] = rune(latin)
			}
		}
	}
	return inverse
}

func replaceLetters(text string, script *homoglyphTable) string {
	replaced := make([]byte, 0, 128)
	for _, letter := range []byte(text) {
		if script[letter] == 0 {
			replaced = append(replaced, letter)
		} else {
			replaced = utf8.AppendRune(replaced, script[letter])
		}
	}
	return string(replaced)
}

// ComputeSkeleton replaces each letter of folded, a result of Fold, with the Latin one that it looks like.
func ComputeSkeleton(folded string) string {
	if isVisibleASCII(folded) {
		return folded
	}
	return strings.Map(func(letter rune) rune { return cmp.Or(latinByHomoglyph[letter], letter) }, folded)
}

func hasTooManySpellings(skeleton string) bool {
	spellingCount := 1
	for index := 0; index < len(skeleton) && spellingCount <= maxHomoglyphSpellings; index++ {
		spellingCount *= int(1 + min(cyrillicByLatin[skeleton[index]], 1) + min(greekByLatin[skeleton[index]], 1))
	}
	return spellingCount > maxHomoglyphSpellings
}

// ListHomoglyphSpellings returns skeleton, followed by its spellings with Cyrillic and Greek letters.
// If there are more than maxHomoglyphSpellings, it returns only the most Cyrillic and the most Greek one.
func ListHomoglyphSpellings(skeleton string) []string {
	if hasTooManySpellings(skeleton) {
		return []string{skeleton, replaceLetters(skeleton, cyrillicByLatin), replaceLetters(skeleton, greekByLatin)}
	}
	spellings := []string{skeleton}
	// A replacement is longer than its letter, so only the indexes before it stay valid.
	for index := len(skeleton) - 1; index >= 0; index-- {
		previous := spellings
		for _, script := range []*homoglyphTable{cyrillicByLatin, greekByLatin} {
			if homoglyph := script[skeleton[index]]; homoglyph != 0 {
				for _, spelling := range previous {
					spellings = append(spellings, spelling[:index]+string(homoglyph)+spelling[index+1:])
				}
			}
		}
	}
	return spellings
}
