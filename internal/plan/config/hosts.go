package config

// A large host runs several stores, since each has one core's worth of lock. They are ordinary stores to the protocol, but they share
// the host's cores, memory and disk, and fail together. See journal/stores-on-a-host.md.

// TrialHost is the address of a cluster that runs on one machine. Each of its nodes stands for a host of its own.
const TrialHost = "127.0.0.1"

// CoresPerStore is how many of its host's cores one store can put to use.
const CoresPerStore = 2

// StoresFor returns how many stores suit a host with so many cores.
func StoresFor(cores int) int { return max(cores/CoresPerStore, 1) }

// Host returns the host part of the store's address.
func (s Store) Host() string { return Node{Address: s.Address}.Host() }

// SharesHost reports whether two stores are of one site and run on one machine.
func (s Store) SharesHost(other Store) bool {
	return s.Site == other.Site && s.Host() == other.Host() && s.Host() != TrialHost
}

// Neighbours returns the other stores with which one divides its host. Those that are to leave, or carry no channels, need no part.
func (c *Cluster) Neighbours(s Store) (others []Store) {
	for _, other := range c.Sites[s.Site].Stores {
		if other.Name != s.Name && other.Until.IsZero() && other.SharesHost(s) && !c.nodesOf(other.Group).OnlyForControl() {
			others = append(others, other)
		}
	}
	return others
}
