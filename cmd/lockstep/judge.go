package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"go.yaml.in/yaml/v3"

	"lockstep/internal/verify/judge"
)

type judgeCmd struct {
	verdictFlags

	Records []string `arg:"" type:"existingfile" help:"Records that 'check' or 'drill' wrote while watching one cluster at the same time."`
	Faults  string   `type:"existingfile" placeholder:"FILE" help:"What was broken when."`
}

func (c *judgeCmd) Run() error {
	faults, err := readFaults(c.Faults)
	if err != nil {
		return err
	}
	var records []*os.File
	defer func() {
		for _, record := range records {
			_ = record.Close()
		}
	}()
	for _, path := range c.Records {
		record, err := os.Open(path)
		if err != nil {
			return err
		}
		records = append(records, record)
	}
	return c.judge(faults, records...)
}

func readFaults(path string) (faults judge.Faults, err error) {
	if path == "" {
		return faults, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return faults, err
	}
	defer file.Close()
	decoder := yaml.NewDecoder(file)
	decoder.KnownFields(true)
	if err := decoder.Decode(&faults); err != nil {
		return faults, fmt.Errorf("%s: %w", path, err)
	}
	return faults, nil
}

// verdictFlags are for commands that end in a verdict.
type verdictFlags struct {
	Report string `type:"path" placeholder:"FILE" help:"Also write the report as JSON."`
}

// verdict is a report that can be printed, and written as JSON.
type verdict interface {
	fmt.Stringer
	Clean() bool
}

func (f *verdictFlags) judge(faults judge.Faults, records ...*os.File) error {
	var files []*judge.File
	for _, record := range records {
		file, err := judge.Open(record)
		if err != nil {
			return fmt.Errorf("%s: %w", record.Name(), err)
		}
		files = append(files, file)
	}
	report, err := judge.Judge(faults, files...)
	if err != nil {
		return err
	}
	switch err = f.deliver(report); {
	case !errors.Is(err, errBroken) || !report.SawNothing():
		return err
	case report.Early():
		fmt.Println("Every node answered, and no channel has started yet. Check again once one has.")
		return nil
	case report.Seen.Slots == 0:
		return errors.New("no slot was listed, so no promise could be judged")
	}
	return errors.New("for some of the watch no packager answered, so viewers were off air")
}

var errBroken = errors.New("the cluster did not keep its promises")

// deliver prints a report, and fails unless it is clean.
func (f *verdictFlags) deliver(report verdict) error {
	fmt.Print(report)
	if f.Report != "" {
		text, err := json.MarshalIndent(report, "", " ")
		if err != nil {
			return err
		}
		if err := os.WriteFile(f.Report, append(text, '\n'), 0o644); err != nil {
			return err
		}
	}
	if !report.Clean() {
		return errBroken
	}
	return nil
}
