package config

// PackagersFor returns whom to ask for a channel's recording, in turn: every region's first owner, and then every second.
// Any packager serves any channel, so for one that is not known here, given as nil, they are each region's first two.
func (c *Cluster) PackagersFor(ch *Channel) (turns []Packager) {
	for rank := range 2 {
		for _, region := range c.Regions {
			var p *Packager
			if ch != nil {
				p = c.Packager(c.Owners(region.Name, ch)[rank])
			} else if rank < len(region.Packagers) {
				p = &region.Packagers[rank]
			}
			if p != nil {
				turns = append(turns, *p)
			}
		}
	}
	if len(turns) == 0 && ch != nil { // an archived channel can outlast its group
		return c.PackagersFor(nil)
	}
	return turns
}
