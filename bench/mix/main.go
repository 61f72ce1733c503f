// Command mix runs scenarios/mix.yaml with two cores for each store, and prints a line of lag and cost for each site that is lost.
//
//	go build -o lockstep ./cmd/lockstep && go run ./bench/mix [-cores 16] [-- --set=cluster.spread_epochs=false]
//
// It needs Linux and taskset. Arguments after the flags go to the drill.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"lockstep/internal/operator/local"
	"lockstep/internal/verify/drill"
	"lockstep/internal/verify/judge"
)

const (
	coresOfStore = 2
	storeCores   = coresOfStore * len(local.SiteNames)

	// The drill starts each node through this program, which knows that by these variables.
	binaryVariable, firstCoreVariable = "LOCKSTEP_MIX_BINARY", "LOCKSTEP_MIX_FIRST_CORE"
)

var (
	binary    = flag.String("binary", "./lockstep", "the build to measure")
	firstCore = flag.Int("first-core", 0, "the lowest core to use")
	cores     = flag.Int("cores", 16, "how many to use; the stores get the first six, and all else shares the rest")
	sites     = flag.String("sites", strings.Join(local.SiteNames[:], ","), "the site to lose in each run")
	data      = flag.String("data", "/dev/shm", "where the cluster lives; it needs 35 GB")
)

func main() {
	log.SetFlags(0)
	if program := os.Getenv(binaryVariable); program != "" {
		log.Fatal(becomeNode(program, os.Args[1:]))
	}
	if flag.Parse(); *cores <= storeCores {
		log.Fatalf("-cores must be over %d", storeCores)
	}
	fmt.Println("Lag is median / p99.9 / worst, in ms. The fault's window runs until 10 s after the site is back.")
	for site := range strings.SplitSeq(*sites, ",") {
		report, err := run(site)
		if err != nil {
			log.Fatal(err)
		}
		used := func(role string) float64 { return report.Cost.CPUSeconds[role] / report.Seconds }
		fmt.Printf("%s lost, seed %d: steady %s; fault %s; cores of stores %.2f, of packagers %.2f, of the source %.2f; %d bad slots, %d failures\n",
			site, report.Seed, lags(report.Lag.SteadyMedia), lags(report.Lag.WindowMedia), used("store"), used("packager"), used("source"),
			report.BadSlots, len(report.Failures))
	}
}

func lags(s judge.Spread) string { return fmt.Sprintf("%.0f / %.0f / %.0f", s.Median, s.P999, s.Worst) }

func coreRange(first, count int) string { return fmt.Sprint(first, "-", first+count-1) }

// run has the drill, and so all that it starts, on the shared cores.
func run(lost string) (report drill.Report, err error) {
	dir, err := os.MkdirTemp(*data, "lockstep-mix-")
	if err != nil {
		return report, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	self, badSelf := os.Executable()
	program, badProgram := filepath.Abs(*binary)
	if err := errors.Join(badSelf, badProgram); err != nil {
		return report, err
	}
	file := filepath.Join(dir, "report.json")
	cmd := exec.Command("taskset", slices.Concat([]string{
		"-c", coreRange(*firstCore+storeCores, *cores-storeCores), program, "drill", "scenarios/mix.yaml", "--binary", self,
		"--dir", filepath.Join(dir, "cluster"), "--report", file, "--set=faults=[{at: 24110ms, do: cut, to: " + lost + ", for: 20s}]",
	}, flag.Args())...)
	cmd.Env = append(os.Environ(), binaryVariable+"="+program, fmt.Sprint(firstCoreVariable, "=", *firstCore))
	output, failure := cmd.CombinedOutput() // a drill with bad slots fails, and still reports
	text, err := os.ReadFile(file)
	if err != nil {
		return report, fmt.Errorf("the drill gave no report: %w\n%s", failure, output)
	}
	return report, json.Unmarshal(text, &report)
}

// becomeNode replaces this process by a node, which if it is a store moves to its site's cores.
func becomeNode(program string, args []string) error {
	argv := append([]string{program}, args...)
	for site, name := range local.SiteNames {
		isItsStore := func(arg string) bool { return strings.HasPrefix(arg, name+"-store-") }
		if args[0] == "store" && slices.ContainsFunc(args, isItsStore) {
			first, _ := strconv.Atoi(os.Getenv(firstCoreVariable)) // run has written it
			argv = append([]string{"taskset", "-c", coreRange(first+site*coresOfStore, coresOfStore)}, argv...)
		}
	}
	path, err := exec.LookPath(argv[0])
	if err != nil {
		return err
	}
	return syscall.Exec(path, argv, os.Environ())
}
