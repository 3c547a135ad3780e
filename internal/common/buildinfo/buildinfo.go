// Package buildinfo identifies the running binary.
package buildinfo

import "runtime/debug"

// releaseVersion is set by the linker in scripts/release.sh.
var releaseVersion string

// GetVersion returns the release version, or else the version that the Go toolchain recorded.
func GetVersion() string {
	build, found := debug.ReadBuildInfo()
	if releaseVersion != "" || !found {
		return releaseVersion
	}
	return build.Main.Version
}
