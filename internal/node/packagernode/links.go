package packagernode

// mesh is what links needs of a link.Mesh.
type mesh interface {
	Dial(peers map[string]string)
	IsUp(peer string) bool
	Queue(to string, envelope []byte)
	Flush()
}

// links has the core's links. In a large region nearly every two packagers are each other's proxies, and an idle link
// costs both its heartbeats. So one that a proxy has made serves both ways for as long as it is up. All but flush need the core's lock.
type links struct {
	out, in mesh

	wanted, dialled map[string]string // name to address
}

// Link implements packager.Env.
func (l *links) Link(peers map[string]string) {
	dialled := map[string]string{}
	for name, address := range peers {
		if _, isDialled := l.dialled[name]; isDialled || !l.in.IsUp(name) {
			dialled[name] = address
		}
	}
	l.wanted, l.dialled = peers, dialled
	l.out.Dial(dialled)
}

// Send implements packager.Env. The core sends heartbeats to each peer that it wants, so a link that has gone is soon made anew.
func (l *links) Send(to string, envelope []byte) {
	_, isWanted := l.wanted[to]
	_, isDialled := l.dialled[to]
	if isWanted && !isDialled && !l.in.IsUp(to) {
		l.Link(l.wanted)
	}
	if l.out.IsUp(to) || !l.in.IsUp(to) {
		l.out.Queue(to, envelope)
	} else {
		l.in.Queue(to, envelope)
	}
}

// flush writes what Send has queued. That takes system calls, so it is called once the core's lock is free.
func (l *links) flush() {
	l.out.Flush()
	l.in.Flush()
}
