// Package store is a site's voter: it keeps track of the site's copies, decides each slot with its
// peers, and tells packagers the outcomes.
//
// A Store is a state machine. It starts no goroutine, reads no clock and does no I/O: its host calls
// it under one lock, and it acts through Env. Nothing that it says leaves before the records behind
// it are on disk.
//
// A Store has channels, a channel has tracks, and each slot of a track is either in an open range or in
// the ledger. Read api.go, store.go, channel.go and track.go first. Then follow one slot:
//
//	copies.go  the site's own copy is complete
//	vote.go    its range takes a step, by the rules of packages policy and paxos
//	commit.go  the site's record is synced, and only then sent
//	receive.go the peers' records come
//	ledger.go  two votes have decided it
//	rows.go    packagers are told
//
// The other files, by the question that they answer:
//
//	What does the encoder send?       progress_source, stated, reply, rewind, inits, reserve
//	When is a slot looked at?         agenda, deadline, clock_offsets, running, resume, text
//	When is it given up?              gaps, statuses, own_status, cutoff
//	Who is in reach, and who is well? peers, unsent, suspicions, routes, slowest_input, incomplete, failing_fetches
//	How do bytes cross between sites? streams, fetch, catchup, flow, headroom, repair
//	What may a packager rely on?      freshness, subscribers
//	What does the cluster file add?   plans, ladder, absent, distrust, end, legacy
//	What else is decided with slots?  cues, cues_trailing, cues_late
//	Which store votes for a site?     membership
//	What if too much was forgotten?   standoff, recover, recorded, holdback, givenup
//	What becomes of a gap's media?    late_copies
//	What is in the votes log?         records, disk_records, load, upgrade
//	When may a copy go?               disk, takedowns
//	What if the disk is damaged?      scrub, suspects, damage
//	What does an operator see?        status, report, timing
//
// The packages below this one know nothing of it, but for storenode:
//
//	paxos     the rules that keep a slot's outcome single; no clock
//	voter set     the rules by which three voters decide the next three; no clock
//	policy    when to use them; every duration and amount
//	retention when a copy may leave the disk
//	late      which late copy of a gap is kept, and until when
//	gaprule   when a site stops waiting for a slot, and why; no clock
//	space     what each media file is needed for
//	medialog  copies on disk
//	statelog  records on disk
//	storenode the host: sockets, disks and time
package store
