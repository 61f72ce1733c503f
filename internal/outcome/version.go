package outcome

import "errors"

// ErrOlderPeer refuses a node that reads less than OldestPeer.
var ErrOlderPeer = errors.New("a release before 0.4.0 cannot run beside this one")

// Version says which fields an outcome may have. The numbers are a released format.
// Version 3 added the presentation record, gaps that name an init segment, and provenance.
//
// A node skips fields that it does not know, which is harmless in a hint. In an outcome it would list or record
// something else than the other nodes do. So stores write a version only once every node that they deal with reads it.
type Version uint8

const (
	// Corrected adds all that 1de96a6f would drop, misread or render in another way, in outcomes, messages and the plan.
	// A presentation record states it, and its slots are then rendered in the new way.
	Corrected Version = 4
	// Recorded adds all that c35a30af would drop, misread or render in another way. Most of it is facts that c35a30af inferred.
	Recorded Version = 5
	// Accounted adds all that 9b6c3242 would drop, misread or render in another way.
	Accounted Version = 6

	// OldestPeer is the version of the oldest release that may run beside this one, which is 0.4.0 (c35a30af). Nodes always write
	// at least that, and refuse a peer that reads less. What any release has stored is still read.
	OldestPeer = Corrected
	// Newest is the highest that this build reads.
	Newest = Accounted
)
