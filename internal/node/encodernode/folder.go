package encodernode

import (
	"lockstep/internal/plan/config"
)

// FolderOf returns an encoder's data folder by its own file, or "" if that has no such encoder.
func FolderOf(host *config.Cluster, name string) string {
	for _, site := range host.Sites {
		for _, e := range site.Encoders {
			if e.Name == name {
				return dataFolder(site, e)
			}
		}
	}
	return ""
}
