//go:build system

package alerts

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"lockstep/test/rig"
)

// dashboard is the shipped Grafana dashboard's queries, by the title of their panel or the name of their variable.
type dashboard struct {
	prometheus
	queries map[string][]string
}

// dashboard fills in the variables as Grafana does, with these places chosen.
func (p prometheus) dashboard(places string) dashboard {
	var file struct {
		Templating struct {
			List []struct{ Name, Type, Query string }
		}
		Panels []struct {
			Title   string
			Targets []struct{ Expr string }
		}
	}
	rig.Must(p.t, json.Unmarshal([]byte(read(p.t, filepath.Join(rig.Root(p.t), "deploy", "grafana", "lockstep.json"))), &file))
	d, variables := dashboard{p, map[string][]string{}}, strings.NewReplacer("$place", places, "$__rate_interval", "1m")
	for _, panel := range file.Panels {
		for _, target := range panel.Targets {
			d.queries[panel.Title] = append(d.queries[panel.Title], variables.Replace(target.Expr))
		}
	}
	labelValues := regexp.MustCompile(`^label_values\((.+), (\w+)\)$`)
	for _, variable := range file.Templating.List {
		if variable.Type == "query" {
			d.queries[variable.Name] = []string{labelValues.ReplaceAllString(variable.Query, "count by ($2) ($1)")}
		}
	}
	return d
}

// awaitNumbers waits until every query gives numbers, but for those of some panels, which must give nothing. Only a query
// with a bound may name channels or nodes, since there can be thousands.
func (d dashboard) awaitNumbers(empty ...string) {
	d.t.Helper()
	rig.Eventually(d.t, 30*time.Second, func() (problems error) {
		for title, queries := range d.queries {
			for _, query := range queries {
				samples, err := d.query(query)
				hasNumber := slices.ContainsFunc(samples, func(s *model.Sample) bool { return !math.IsNaN(float64(s.Value)) })
				names := slices.ContainsFunc(samples, func(s *model.Sample) bool { return s.Metric["instance"] != "" || s.Metric["channel"] != "" })
				if err != nil || hasNumber == slices.Contains(empty, title) || names && !strings.Contains(query, "topk(") {
					problems = errors.Join(problems, fmt.Errorf("%s: %s gives %v", title, query, samples), err)
				}
			}
		}
		return problems
	})
}

// awaitShown waits until a panel has a value of at least some size, with exactly these labels.
func (d dashboard) awaitShown(title, labels string, least model.SampleValue) {
	d.t.Helper()
	rig.Eventually(d.t, 30*time.Second, func() error {
		samples, err := d.query(d.queries[title][0])
		if slices.ContainsFunc(samples, func(s *model.Sample) bool { return s.Metric.String() == labels && s.Value >= least }) {
			return nil
		}
		return errors.Join(fmt.Errorf("%s shows %v, and not %s at %v or more", title, samples, labels, least), err)
	})
}
