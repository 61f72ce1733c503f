package havoc

import (
	"errors"
	"os"
	"path/filepath"
	"slices"

	"go.yaml.in/yaml/v3"

	"lockstep/audit/record"
)

// Features are what a cluster has beyond synthetic channels. The tags make them flags.
type Features struct {
	Operators    bool `help:"Have users change the plan throughout, and with --outputs black out channels."`
	Protect      bool `help:"Encrypt every second channel, and any feed, with keys that change every 10 s."`
	Outputs      bool `help:"Add outputs with a secret, a filter, a long window and a delay."`
	Feed         bool `help:"Add a channel from two MPEG-TS head ends. It needs ffmpeg."`
	Push         bool `help:"Add a channel that ffmpeg pushes to, by RTMP and SRT in turn."`
	Split        bool `help:"Add an output that cuts at ad breaks. It needs --outputs."`
	Tiebreaker   bool `help:"Give the last site no encoders."`
	SharedHosts  bool `help:"Give each site one host, with two stores and two encoders."`
	Disks        bool `help:"Put each node's data on an ext4 image of its own. It needs root, and its episodes strace."`
	RelayUploads bool `help:"Put relays between encoders and their stores too."`
	ShortLadders bool `help:"Keep only each ladder's first track and its last two, which halves the load."`
}

type object = map[string]any

// objects is the list under a key.
func objects(parent object, key string) (all []object) {
	list, _ := parent[key].([]any)
	for _, item := range list {
		all = append(all, item.(object))
	}
	return all
}

// addFeatures edits the cluster file before the first start, and sets up what it then names.
func (c *Cluster) addFeatures() error {
	text, err := os.ReadFile(c.Config)
	if err != nil {
		return err
	}
	var file object
	if err := yaml.Unmarshal(text, &file); err != nil {
		return err
	}
	ladders := file["ladders"].(object)
	for name := range ladders {
		tracks := objects(ladders, name)
		if c.ShortLadders {
			ladders[name] = slices.Delete(tracks, 1, len(tracks)-2)
		}
	}
	if c.Feed {
		err = errors.Join(err, c.addFeed(file))
	}
	if c.Push {
		c.addPush(file)
	}
	if c.Disks {
		err = errors.Join(err, c.addDisks(file))
	}
	for i, channel := range objects(file, "channels") {
		if c.Protect && (i%2 == 1 || channel["feed"] != nil) {
			channel["protect"] = object{"keys": "built-in", "rotate": "10s"}
		}
	}
	if c.Outputs {
		secrets := filepath.Join(c.Dir, "cdn.secrets")
		err = errors.Join(err, os.WriteFile(secrets, []byte("audit-secret\n"), 0o600))
		file["outputs"] = object{
			record.BlackedOut: object{"secrets_file": secrets},
			"small":           object{"filter": "video_height:0-540", "window": "60s"},
			"live":            object{},
			"later":           object{"delay": "6s"},
		}
		if c.Split {
			file["outputs"].(object)[record.Split] = object{"breaks": "split"}
		}
	}
	if c.Operators {
		err = errors.Join(err, run(c.Binary, "certs", "user", record.Reader, "--role", "reader", "--config", c.Config))
		for _, user := range record.Users {
			err = errors.Join(err, run(c.Binary, "certs", "user", user, "--role", "operator", "--config", c.Config))
		}
	}
	if err != nil {
		return err
	}
	text, err = yaml.Marshal(file)
	return errors.Join(err, os.WriteFile(c.Config, text, 0o640))
}
