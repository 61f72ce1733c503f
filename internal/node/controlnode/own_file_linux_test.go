package controlnode_test

import (
	"os"
	"strings"
	"testing"
	"time"
)

// The sites come last, so the first part is a valid file which lacks only one store's max_disk.
func TestAHostsFileIsNotReadUntilItsWriterHasFinished(t *testing.T) {
	c := start(t)
	sites, rest, _ := strings.Cut(c.first, "regions:")
	twoSites, _, _ := strings.Cut(sites, "  - {name: c")
	part := "regions:" + rest + twoSites + "  - name: c\n    stores:\n    - name: c\n      data: c\n      address: " + c.known.Store("c").Address + "\n"
	maxDisk := func() int64 { return c.live("c").Current().Store("c").MaxDisk }
	c.copyTo(part+"      max_disk: 2GiB\n", "c")
	await(t, "c has a limit", func() bool { return maxDisk() == 2<<30 })

	slowCopy, err := os.Create(c.fileOf("c"))
	must(t, err)
	_, err = slowCopy.WriteString(part)
	must(t, err)
	time.Sleep(1500 * time.Millisecond)
	if maxDisk() != 2<<30 {
		t.Errorf("while the copy stalls, its limit is %d", maxDisk())
	}
	_, err = slowCopy.WriteString("      max_disk: 3GiB\n")
	must(t, err)
	must(t, slowCopy.Close())
	await(t, "c has the new limit", func() bool { return maxDisk() == 3<<30 })
}
