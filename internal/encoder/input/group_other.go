//go:build !linux

package input

// onlyOwnMemberships has nothing to do, since only Linux gives a socket what others have joined.
func onlyOwnMemberships(_, _ int) error { return nil }
