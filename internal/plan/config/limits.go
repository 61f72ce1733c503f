package config

import "time"

// Version is the only version of the cluster file so far.
const Version = 1

// What a cluster file gets if it says nothing.
const (
	DefaultWindow        = 10
	DefaultMaxSourceSkew = 2 * time.Minute
	DefaultWaitForSite   = 5 * time.Minute
	DefaultRepairAfter   = 250 * time.Millisecond
	DefaultRetention     = 10 * time.Minute // or two windows, if that is longer
	DefaultArchiveSpan   = 30
	DefaultCache         = 1 << 30
	DefaultAudioClock    = 48000 // samples a second; an AAC frame holds 1,024
)

// Limits of a cluster file.
const (
	MaxFileBytes     = 32 << 20
	MaxChannels      = 100_000
	MaxTracks        = 16
	MaxDistrusts     = 64  // on one channel
	MaxChanges       = 256 // on one channel
	MaxMoves         = 16  // on one channel
	MaxRegions       = 32
	MaxNodesPerPlace = 4096 // of each role
	MaxBitrate       = 200e6
	MaxCopy          = 64 << 20 // bytes in one track's slot
	MaxFrameRate     = 400
	MaxS3Object      = 4e9 // bytes at a track's bitrate; S3 takes 5 GB in one request
	MinSegment       = 200 * time.Millisecond
	MaxSegment       = 30 * time.Second

	// MinWindow is in slots. Apple asks for six, and a DASH player is told to stay five behind live.
	MinWindow = 6

	// StoreChangeSpacing keeps two sites from moving channels at once: a site that is handing over
	// may be briefly unable to vote, and two such sites would stop publishing.
	StoreChangeSpacing = 30 * time.Second
	// MinNotice is how far ahead a running node must learn of a change that names a time.
	MinNotice = 5 * time.Second
)
