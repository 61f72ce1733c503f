package main

import (
	"encoding/json"
	"os"
	"path/filepath"

	"lockstep/internal/control/client"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

// apiFlags are those of the commands that call the control API.
type apiFlags struct {
	clusterFlags
	JSON bool `help:"Print the answer as JSON."`
}

const exitCodesHelp = "It exits with 2 for a mistake, 3 for a conflict with another change, 4 if there is no such thing, 5 if the role may not, " +
	"and 6 if no quorum answered. After 6 a change may or may not have been made."

func (f *apiFlags) client() (*client.Client, error) {
	cluster, creds, err := f.offline()
	if err != nil {
		return nil, err
	}
	return client.Of(cluster, creds), nil
}

// print prints an answer as JSON, or else has plain print it.
func (f *apiFlags) print(answer any, plain func() error) error {
	if !f.JSON {
		return plain()
	}
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(document.Of(answer).Value())
}

// splitFile reads a cluster file, with relative paths that start from the folder of the operator's own.
func (f *clusterFlags) splitFile(path string) ([]byte, *document.File, document.Host, error) {
	return f.splitBy(document.Split, path)
}

// splitOwnFile is splitFile for the operator's own, which may be one from before an upgrade.
func (f *clusterFlags) splitOwnFile() ([]byte, *document.File, document.Host, error) {
	return f.splitBy(document.SplitInherited, f.path())
}

func (f *clusterFlags) splitBy(split func([]byte, string) (*document.File, document.Host, error), path string) (text []byte, file *document.File, host document.Host, err error) {
	text, err = config.ReadFile(path)
	if err != nil {
		return nil, nil, nil, err
	}
	file, host, err = split(text, filepath.Dir(f.path()))
	if err != nil {
		return nil, nil, nil, client.Mistake(&os.PathError{Op: "reading", Path: path, Err: err})
	}
	return text, file, host, nil
}
