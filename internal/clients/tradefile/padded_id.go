package tradefile

import "strings"

// maxPaddedIDDigits covers every 64-bit number.
const maxPaddedIDDigits = 20

// trimLeadingZeros returns an id of digits as a spreadsheet saves it, and any other id unchanged.
func trimLeadingZeros(id string) (trimmed string, isNumber bool) {
	if id == "" || strings.Trim(id, "0123456789") != "" {
		return id, false
	}
	return strings.TrimLeft(id[:len(id)-1], "0") + id[len(id)-1:], true
}

// ListOtherIDs returns the ids that differ from id only in leading zeros, which spreadsheets drop.
func ListOtherIDs(id string) (ids []string) {
	padded, isNumber := trimLeadingZeros(id)
	for ; isNumber && len(padded) <= maxPaddedIDDigits; padded = "0" + padded {
		if padded != id {
			ids = append(ids, padded)
		}
	}
	return ids
}
