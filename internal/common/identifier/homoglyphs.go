package identifier

import "strings"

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

func pairLetters(latin, homoglyphs string) map[rune]rune {
	pairs := map[rune]rune{}
	for _, homoglyph := range homoglyphs {
		pairs[rune(latin[len(pairs)])] = homoglyph
	}
	return pairs
}

func invertPairs(scripts ...map[rune]rune) map[rune]rune {
	inverse := map[rune]rune{}
	for _, pairs := range scripts {
		for latin, homoglyph := range pairs {
			inverse[homoglyph] = latin
		}
	}
	return inverse
}

func replaceLetters(text string, replacements map[rune]rune) string {
	return strings.Map(func(letter rune) rune {
		if replacement, isFound := replacements[letter]; isFound {
			return replacement
		}
		return letter
	}, text)
}

// ComputeSkeleton replaces each letter of folded, a result of Fold, with the Latin one that it looks like.
func ComputeSkeleton(folded string) string { return replaceLetters(folded, latinByHomoglyph) }

// ListHomoglyphSpellings returns skeleton, followed by its spellings with Cyrillic and Greek letters.
// If there are more than maxHomoglyphSpellings, it returns only the most Cyrillic and the most Greek one.
func ListHomoglyphSpellings(skeleton string) []string {
	spellings := []string{skeleton}
	// A replacement is longer than its letter, so only the indexes before it stay valid.
	for index := len(skeleton) - 1; index >= 0; index-- {
		previous := spellings
		for _, script := range []map[rune]rune{cyrillicByLatin, greekByLatin} {
			if homoglyph, isFound := script[rune(skeleton[index])]; isFound {
				for _, spelling := range previous {
					spellings = append(spellings, spelling[:index]+string(homoglyph)+spelling[index+1:])
				}
			}
		}
		if len(spellings) > maxHomoglyphSpellings {
			return []string{skeleton, replaceLetters(skeleton, cyrillicByLatin), replaceLetters(skeleton, greekByLatin)}
		}
	}
	return spellings
}
