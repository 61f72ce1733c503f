package wire

// A run is several copies of one channel, which a store sends as one answer. It has at most so many
// copies and bytes, and so takes no more of a low-priority lane than the smallest copy is charged.
const MaxRun, MaxRunBytes = 64, 1 << 20
