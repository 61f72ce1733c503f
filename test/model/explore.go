package model

import "slices"

// A machine is a small protocol, restated from the design, whose every order of events can be visited.
type machine[S comparable] interface {
	// moves calls do for each thing that can happen next.
	moves(s S, do func(step string, next S))
	// wrong names the promise that a state breaks, if any.
	wrong(s S) string
}

// explore visits every state that a machine can reach from the zero state, breadth first.
func explore[S comparable](m machine[S]) Result {
	type origin struct {
		from S
		step string
	}
	var start S
	origins, queue := map[S]origin{start: {}}, []S{start}
	for i := 0; i < len(queue); i++ {
		s := queue[i]
		if violation := m.wrong(s); violation != "" {
			var steps []string
			for ; s != start; s = origins[s].from {
				steps = append(steps, origins[s].step)
			}
			slices.Reverse(steps)
			return Result{len(queue), violation, steps}
		}
		m.moves(s, func(step string, next S) {
			if _, seen := origins[next]; !seen {
				origins[next], queue = origin{s, step}, append(queue, next)
			}
		})
	}
	return Result{States: len(queue)}
}

// changed returns a state after one step. States are values, so the old one stays as it was.
func changed[S any](s S, change func(*S)) S {
	change(&s)
	return s
}

func count(facts ...bool) (n int) {
	for _, fact := range facts {
		if fact {
			n++
		}
	}
	return n
}
