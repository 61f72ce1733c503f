package outcome

// Version says which fields an outcome may have. The numbers are a released format.
//
// A node skips fields that it does not know, which is harmless in a hint. In an outcome it would list or record
// something else than the other nodes do. So stores write a version only once every node that they deal with reads it.
type Version uint8

const (
	// Ungated is the version of the releases that say nothing of versions.
	Ungated Version = 2
	// Presented adds the presentation record, gaps that name an init segment, and provenance.
	Presented Version = 3
	// Corrected adds all that 1de96a6f would drop, misread or render in another way, in outcomes, messages and the plan.
	// A presentation record states it, and its slots are then rendered in the new way.
	Corrected Version = 4
	// Recorded adds all that c35a30af would drop, misread or render in another way. Most of it is facts that c35a30af inferred.
	Recorded Version = 5

	// Newest is the highest that this build reads.
	Newest = Recorded
)
