package main

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"text/tabwriter"
	"time"
)

// table gathers each round's figures.
type table struct {
	rows, columns []string
	cells         map[[2]string][]float64
}

type figure struct {
	name  string
	value float64
}

func (t *table) add(row string, figures ...figure) {
	if t.cells == nil {
		t.cells = map[[2]string][]float64{}
	}
	if !slices.Contains(t.rows, row) {
		t.rows = append(t.rows, row)
	}
	for _, f := range figures {
		if !slices.Contains(t.columns, f.name) {
			t.columns = append(t.columns, f.name)
		}
		t.cells[[2]string{row, f.name}] = append(t.cells[[2]string{row, f.name}], f.value)
	}
}

func (t *table) print() {
	out := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	defer out.Flush()
	fmt.Fprintln(out, "\t"+strings.Join(t.columns, "\t"))
	for _, row := range t.rows {
		line := row
		for _, column := range t.columns {
			line += "\t"
			if values := slices.Sorted(slices.Values(t.cells[[2]string{row, column}])); len(values) > 0 {
				if line += short(values[len(values)/2]); len(values) > 1 {
					line += fmt.Sprintf(" (%s-%s)", short(values[0]), short(values[len(values)-1]))
				}
			}
		}
		fmt.Fprintln(out, line)
	}
}

func short(value float64) string {
	if value >= 100 {
		return strconv.FormatFloat(value, 'f', 0, 64)
	}
	return strconv.FormatFloat(value, 'g', 3, 64)
}

// delays is a sample of durations. It is safe for concurrent use.
type delays struct {
	mu  sync.Mutex
	all []time.Duration
}

func (d *delays) add(more ...time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.all = append(d.all, more...)
}

// ms returns a quantile, from 0 to 1, in milliseconds. Call it once nothing more is added.
func (d *delays) ms(quantile float64) float64 {
	if slices.Sort(d.all); len(d.all) == 0 {
		return 0
	}
	return d.all[int(quantile*float64(len(d.all)-1))].Seconds() * 1000
}
