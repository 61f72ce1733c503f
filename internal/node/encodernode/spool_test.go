package encodernode

import (
	"os"
	"path/filepath"
	"testing"

	"lockstep/internal/plan/config"
)

func TestOfSeveralStateDirectoriesTheOneWithTheDataIsUsed(t *testing.T) {
	added, own, self := t.TempDir(), t.TempDir(), config.Encoder{Name: "encoder-1"}
	t.Setenv("STATE_DIRECTORY", added+":"+own)
	if got := dataFolder(config.Site{}, self); got != filepath.Join(added, self.Name) {
		t.Errorf("a new encoder's folder is %s", got)
	}
	if err := os.Mkdir(filepath.Join(own, self.Name), 0o750); err != nil {
		t.Fatal(err)
	}
	if got := dataFolder(config.Site{}, self); got != filepath.Join(own, self.Name) {
		t.Errorf("the folder is %s, and the data is in %s", got, own)
	}
}
