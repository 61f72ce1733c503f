package policy

// The amounts by which a store's core rations its work. None bears on safety. Durations are in timing.go.

// Deciding slots.
const (
	// LiveSteps and OldSteps are how many steps a tick takes for each age of slot: a few milliseconds in all.
	LiveSteps, OldSteps = 4096, 512
	// A store with a backlog gives its timers one part in TimersShare of its time.
	TimersShare = 8
	// StalledRest is how many times less often they then look at a channel that has stalled.
	StalledRest = 10
	// OldRanges is how many of a track's old ranges are in play at once. The rest cost nothing.
	OldRanges = 16
	// MaxSetAside is how many suspects and late copies a store may have, and still add a channel's folded backlog to them.
	MaxSetAside = 1 << 15
	// maxBackOff bounds how many times longer a site waits before it leads again. The wait grows so that
	// two leaders cannot outbid each other for ever, however slow their link.
	maxBackOff = 4
	// CheckpointAfter is how many bytes more than four times its last checkpoint the votes log may hold.
	CheckpointAfter = 16 << 20
	// SnapshotEffort is how many bytes a tick touches for a checkpoint, which takes under a millisecond.
	SnapshotEffort = 512 << 10
)

// Moving bytes between sites.
const (
	// So many fetches from one site may be under way in each class. Outside the live class, small ones
	// count only by their bytes.
	LiveFetches, CatchUpFetches, BackgroundFetches = 1024, 512, 128
	// Every class but the live one has only as many bytes under way as arrive within FlowTime. That
	// starts at FirstFlow, and stays within these bounds.
	MinFlow, FirstFlow, MaxFlow = 8 << 20, 32 << 20, 128 << 20
	// A SmallSegment crosses in a round trip or two, and costs about the same whatever its size.
	SmallSegment = 64 << 10
	// SampleCopiesEvery is how many slots lie between those whose unneeded copies are read all the same.
	SampleCopiesEvery = 16
	// MinCharge is what a smaller segment counts as, since it too takes a read and a sync.
	MinCharge = 32 << 10
	// MinOnLink is what it counts as against a link's capacity, with its request, its framing and the votes that follow.
	MinOnLink = 4 << 10
	// HushFlow is the least that HushTime allows a site's stores between them, so that a site with few channels still makes headway.
	HushFlow = 1 << 20
	// Trickle is how many background fetches from a site go on while the live window waits for it.
	Trickle = 2
	// TrickleShare is how many bytes the live window then fetches for each of theirs.
	TrickleShare = 32
	// RepairsBesideLive is how many repairs from a site go on while live slots need the processors.
	RepairsBesideLive = 8
	// RepairsWithNoLull takes its place at a store whose epochs are spread. It is about the mean at one that has lulls.
	RepairsWithNoLull = 40
	// SetAside is how many repairs may wait for one site's link while later ones are tried on the other's.
	SetAside = 8192
	// FetchSpan is how many times its allowed silence a fetch may take in all.
	// It allows for FirstFlow ahead of it on a link of 10 Mbit/s.
	FetchSpan = 30
	// MinRate is the slowest that media may move and still count as moving, in bytes a second.
	MinRate = 256 << 10
)

// Looking after the disk.
const (
	// One round of the scrub reads so many copies and bytes, and looks at so many entries, at most.
	// Scarce copies get more bytes. A copy that goes over the bytes is paid for by the next rounds.
	ScrubCopies, ScrubBytes, ScrubEffort = 64, 2 << 20, 4096
	// Hurry is how many times higher those are during HurryFor.
	Hurry = 32
	// One round of moves takes so many copies and bytes at most, or else one copy.
	MoveCopies, MoveBytes = 256, 16 << 20
	// ShedEffort is how many copies a tick considers giving up, which takes a millisecond or two.
	ShedEffort = 8192
	// MaxDepartures is how many copies may be waiting for peers' promises to keep theirs.
	MaxDepartures = 512
	// RefillFiles is the spare room, in files, that a store wants before it takes copies that are safe
	// without it. It is more than shedding leaves, so that the two do not take turns.
	RefillFiles = 4
)

// Comparisons is how many in a row must show that a route has become slow, or quick again, since pictures may then change.
const Comparisons = 3

// HoldupShare is how many of the channels that need a lagging peer must be late for it to be named. A few may be for their input.
const HoldupShare = 0.1
