package receipt

import (
	"strings"
	"unicode"

	"github.com/tevora-clearing/tessera/internal/common/identifier"
)

// NormalizeKind returns the spelling under which kind is issued: the commodity in
// lower case and the grade in upper case, as in "copper/A". Ledgers compare kinds
// byte by byte, so a receipt that has another spelling keeps it.
func NormalizeKind(kind string) string {
	if strings.ContainsFunc(strings.TrimSpace(kind), unicode.IsControl) {
		return kind // ValidateKind rejects it.
	}
	commodity, grade, hasGrade := strings.Cut(identifier.Clean(kind), "/")
	commodity = strings.ToLower(strings.TrimSpace(commodity))
	if !hasGrade {
		return commodity
	}
	return commodity + "/" + strings.ToUpper(strings.TrimSpace(grade))
}
