package drill

import (
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
)

// An edit makes a node's cluster file wrong.
type edit func(*config.Cluster)

// actor is a node's process, and the faults that hold it. Faults overlap, so each is counted: the
// node runs again only when the last has let go.
type actor struct {
	*local.Process
	stage *stage

	mu                    sync.Mutex
	down, paused, failing int
	mayEnd                int // faults under which a node is right to give up
	edits                 []*edit
	blamed                int // the process id of the last crash noted
}

// change alters the counts and brings the process into line with them.
func (a *actor) change(alter func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.noteCrash()
	wasFailing := a.failing > 0
	if alter(); a.down > 0 {
		return
	}
	a.stage.fail(a.Start())
	if a.failing > 0 || wasFailing {
		// With a size limit of 0, every write to a file fails.
		limit := unix.Rlimit{Cur: unix.RLIM_INFINITY, Max: unix.RLIM_INFINITY}
		if a.failing > 0 {
			limit.Cur = 0
		}
		a.stage.fail(unix.Prlimit(a.Pid(), unix.RLIMIT_FSIZE, &limit, nil))
	}
	if a.paused > 0 {
		a.Signal(syscall.SIGSTOP)
	} else {
		a.Signal(syscall.SIGCONT)
	}
}

// takeDown ends the process with end, and does what must be done while it is away.
func (a *actor) takeDown(end func(), meanwhile func() error) (undo func()) {
	a.change(func() {
		a.down++
		if end(); meanwhile != nil {
			a.stage.fail(meanwhile())
		}
	})
	return func() { a.change(func() { a.down-- }) }
}

// hold raises some of the counts.
func (a *actor) hold(counts ...*int) (undo func()) {
	add := func(n int) {
		a.change(func() {
			for _, count := range counts {
				*count += n
			}
		})
	}
	add(1)
	return func() { add(-1) }
}

// editFile changes the node's cluster file, which the node reads again by itself.
func (a *actor) editFile(e edit) (undo func()) {
	write := func(alter func()) {
		a.change(func() {
			alter()
			a.stage.fail(a.stage.writeFile(a.Node, a.edits))
		})
	}
	write(func() { a.edits = append(a.edits, &e) })
	return func() {
		write(func() { a.edits = slices.DeleteFunc(a.edits, func(other *edit) bool { return other == &e }) })
	}
}

func (a *actor) noteCrash() {
	if !a.Running() && a.down+a.mayEnd == 0 && a.blamed != a.Pid() {
		a.blamed = a.Pid()
		a.stage.fail(a.Failure())
	}
}
