package main

import (
	"encoding/json"
	"os"
)

type targetsCmd struct{ clusterFlags }

// Run prints Prometheus's file-based service discovery format.
func (c *targetsCmd) Run() error {
	cluster, err := c.load()
	if err != nil {
		return err
	}
	type group struct {
		Targets []string          `json:"targets"`
		Labels  map[string]string `json:"labels"`
	}
	var groups []group
	for _, node := range cluster.Nodes() {
		if node.Role == "store" || node.Role == "packager" {
			groups = append(groups, group{[]string{node.Address}, map[string]string{"instance": node.Name, "place": node.Place}})
		}
	}
	return json.NewEncoder(os.Stdout).Encode(groups)
}
