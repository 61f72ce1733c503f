// Package health says how a store and the nodes around it are doing.
//
// A [Clock] measures the store's own load, by how late its ticks come. [Self] says whether it may trust its disk yet.
// A [Peer] is another node as its envelopes and its
// bytes show it: whether it is live, how long it takes to answer, and whether it is suspected of being about to keep a slot
// waiting. The [Roster] has all of a store's peers.
//
// Silence is measured in running time. If this store is frozen for a minute, then its peers have been silent for only a
// moment, and it blames none of them.
//
// The package knows nothing of channels or slots, and decides nothing.
package health
