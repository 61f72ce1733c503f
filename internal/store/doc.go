// Package store is a site's voter: it keeps track of the site's copies, decides each slot with its
// peers, and tells packagers the outcomes.
//
// A Store is a state machine. It starts no goroutine, reads no clock and does no I/O of its own: its host calls
// it under one lock, and it acts through Env. Nothing that it says leaves before the records behind
// it are on disk.
//
// This package only coordinates. The state and the rules are in its parts, none of which can call it: a part leaves
// records in the commit batch, messages in the peers' outboxes and due times in the agenda, and returns whatever else must
// be done. A Store has channels and a channel has tracks, and each of the three holds its share of every part.
//
// Read package slots first, then api.go, store.go and channel.go. Then follow one slot:
//
//	uploads.go   the site's own copy is complete
//	steady.go    its range takes the four moves of the straight path
//	vote.go      or after any fault a step by the general rules of package policy, in a scene (scene.go)
//	parts.go     the site's record goes to the peers, and theirs come
//	commit.go    but each leaves only once it is synced
//	outcomes.go  two votes have decided the slot
//	rows.go      packagers are told
//	custody.go   and so is the encoder, which may now drop its copy
//
// No call should take more than a few milliseconds. Work on many channels goes in turns (Options.TurnIsOver), and so does a checkpoint (checkpoint.go).
//
// # The parts
//
// Each uses only those above it in this list.
//
//	commit      What waits for the next sync?
//	agenda      Which channel is looked at next?
//	health      Who is in reach, and is this store overloaded?
//	slots       Which slots are open or decided, with which copies? When are they due?
//	gate        Which version of outcomes may be written?
//	lease       What may a packager rely on?
//	retention   When may a copy leave the disk?
//	loans       Which copies are lent from memory, for want of room?
//	scrub       Which copies have gone bad?
//	recall      What was decided, if too much has been forgotten?
//	keyring     Which keys go with a slot, and when are the next fetched?
//	blackouts   Which blackouts do, and from which segment for good?
//	formats     Which init segment goes with a slot, or with a gap?
//	supply      What can the encoders still be expected to deliver?
//	membership  Which store votes for a site?
//	cues        Which ad breaks go with a slot?
//	comparison  Whose copy is the best?
//	routes      Which site should send it, and to which?
//	catchup     What comes first after a pause?
//	transfer    Which bytes are fetched, and in what order?
//	latecopy    What becomes of media that comes after its gap?
//	report      What does an operator see?
//
// Below them lie rules that know nothing of a store, and the disk:
//
//	policy      when to offer, promise and vote; every duration and amount
//	gaprule     when a site stops waiting for a slot, and why
//	evidence    how copies rank
//	late        the late copies of gaps, until the archives have them
//	space       what each media file is needed for
//	medialog    copies on disk
//	statelog    records on disk
//
// Package node/storenode is the host, with the sockets, disks and time.
package store
