// Package encoders holds the system tests that need ffmpeg: it decodes the stand-in's pictures, and
// it feeds a cluster as a real encoder would.
package encoders
