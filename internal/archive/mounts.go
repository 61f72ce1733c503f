package archive

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/prometheus/procfs"

	"lockstep/internal/base/disk"
	"lockstep/internal/plan/config"
)

// A folder whose disk is not mounted looks like one that has been wiped. To tell them apart, a packager notes in its own
// data folder what each of the archive's folders lay on when it last found an archive there. The mount point alone does not
// tell: systemd and containers bind the folder onto itself, whether or not its disk is under it.

const (
	mountsFile = "mounts.json"        // each folder's mount point
	disksFile  = "mounted-disks.json" // what was mounted on each of those
)

// mount is what is mounted on a point.
type mount struct {
	Type   string `json:"type"`
	Source string `json:"source"`
	Root   string `json:"root"` // the folder of that file system which shows there
}

// unescapeMount undoes the kernel's spelling of the characters that would break its table.
var unescapeMount = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`).Replace

// hostMounts returns what shows at each of the host's mount points, or nothing on a system that does not list them.
func hostMounts() map[string]mount {
	table, _ := procfs.GetMounts()
	return visibleMounts(table)
}

func visibleMounts(table []*procfs.MountInfo) map[string]mount {
	mounts := map[string]mount{}
	for _, m := range table {
		if m.FSType != "autofs" { // which is listed whether or not its disk is there
			mounts[unescapeMount(m.MountPoint)] = mount{Type: m.FSType, Source: unescapeMount(m.Source), Root: unescapeMount(m.Root)}
		}
	}
	return mounts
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
	noted, disks, mounts := map[string]string{}, map[string]mount{}, a.mounts()
	for _, place := range archive.Places() {
		dir, _ := filepath.Abs(place.Dir)
		dir, _ = filepath.EvalSymlinks(dir) // a folder that has gone again lies under none
		for point := range mounts {
			if strings.HasPrefix(dir+"/", point+"/") && len(point) > len(noted[place.Dir]) {
				noted[place.Dir] = point
			}
		}
		if point := noted[place.Dir]; point != "" {
			disks[point] = mounts[point]
		}
	}
	a.writeNote(disksFile, disks)
	a.writeNote(mountsFile, noted)
}

// checkMounts returns an error if one of the archive's folders has lost the mount that it had. A whole file system in
// that one's place is a new disk. A folder of another file system may be the bare mount point, bound onto itself.
func (a *Archive) checkMounts(region config.Region) error {
	var (
		noted map[string]string
		disks map[string]mount
	)
	a.readNote(mountsFile, &noted)
	a.readNote(disksFile, &disks)
	for _, place := range region.Archive.Places() {
		point := noted[place.Dir]
		was, known := disks[point]
		is, mounted := a.mounts()[point]
		remedy := fmt.Sprintf("mount the archive, or to begin a new one in %s, run lockstep archive confirm --owner --region %s", place.Dir, region.Name)
		switch {
		case point == "":
		case !mounted:
			return fmt.Errorf("nothing is mounted on %s; %s", point, remedy)
		case known && is != was && is.Root != "/":
			return fmt.Errorf("%s was on %s, and is now the folder %s of %s; %s", point, was.Source, is.Root, is.Source, remedy)
		}
	}
	return nil
}
