package legacy

// HasContentsDigest reports whether the headers of a ledger with these rules commit to the compact form of their blocks.
func HasContentsDigest(rulesVersion uint8) bool { return rulesVersion >= rulesVersion3 }
