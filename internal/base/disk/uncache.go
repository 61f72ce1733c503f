package disk

import "os"

// Uncache frees the pages that the kernel keeps of a synced file.
func Uncache(f *os.File) { uncache(f, 0, 0) }
