// Package players tests real players, and the console, in Chromium. Run npm ci here first.
// They need more processors than go test leaves each, so run them all with .ci/run players.
package players
