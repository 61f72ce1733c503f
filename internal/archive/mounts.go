package archive

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/prometheus/procfs"

	"lockstep/internal/base/disk"
	"lockstep/internal/plan/config"
)

// A folder whose disk is not mounted looks like one that has been wiped. To tell them apart, a packager notes in its own
// data folder which mount point each of the archive's folders lay under when it last found an archive there.

const mountsFile = "mounts.json"

// hostMounts returns the host's mount points, or none on a system that does not list them.
func hostMounts() (points []string) {
	mounts, _ := procfs.GetMounts()
	for _, m := range mounts {
		if m.FSType != "autofs" { // which is listed whether or not its disk is there
			points = append(points, m.MountPoint)
		}
	}
	return points
}

// readNote reads a file of the packager's data folder. A packager that has lost it starts as a new one does.
func (a *Archive) readNote(name string, note any) {
	if a.reachPath != "" {
		text, _ := os.ReadFile(filepath.Join(filepath.Dir(a.reachPath), name))
		_ = json.Unmarshal(text, note)
	}
}

func (a *Archive) writeNote(name string, note any) {
	if a.reachPath == "" {
		return
	}
	text, err := json.Marshal(note)
	if err == nil {
		err = disk.WriteFile(filepath.Join(filepath.Dir(a.reachPath), name), text, 0o640)
	}
	if err != nil {
		a.complain("where it lies cannot be noted", err)
	}
}

// noteMounts is called when the archive has been found in its place.
func (a *Archive) noteMounts(archive config.Archive) {
	if archive.S3 != nil {
		return
	}
	noted, points := map[string]string{}, a.mounts()
	for _, place := range archive.Places() {
		dir, _ := filepath.Abs(place.Dir)
		dir, _ = filepath.EvalSymlinks(dir) // a folder that has gone again lies under none
		for _, point := range points {
			if strings.HasPrefix(dir+"/", point+"/") && len(point) > len(noted[place.Dir]) {
				noted[place.Dir] = point
			}
		}
	}
	a.writeNote(mountsFile, noted)
}

// checkMounts returns an error if one of the archive's folders has lost the mount that it had.
func (a *Archive) checkMounts(region config.Region) error {
	var noted map[string]string
	a.readNote(mountsFile, &noted)
	for _, place := range region.Archive.Places() {
		if point := noted[place.Dir]; point != "" && !slices.Contains(a.mounts(), point) {
			return fmt.Errorf("nothing is mounted on %s; mount the archive, or to begin a new one in %s, run lockstep archive confirm --owner --region %s", point, place.Dir, region.Name)
		}
	}
	return nil
}
