package config

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"lockstep/internal/outcome"
)

// uniqueName reads a name that no other of its kind has. Letter case does not tell names apart,
// since they become file names; nor may two share the number that stands for them.
func (v value) uniqueName(kind string) string {
	name := v.name()
	if name == "" {
		return ""
	}
	before := len(v.r.mistakes)
	if v.claim(kind+" name", strings.ToLower(name)); len(v.r.mistakes) == before {
		v.claim("hash of the "+kind+" name", strconv.FormatUint(NameID(name), 16))
	}
	return name
}

func (v value) nodeName() string {
	name := v.uniqueName("node")
	lower := strings.ToLower(name)
	if slices.Contains([]string{"ca", "authority", "operator"}, lower) || strings.HasSuffix(lower, IngestName("")) {
		v.failf("%q is kept for a file in the credentials folder", name)
	}
	return name
}

// uniqueAddress reads an address at which others reach one node.
func (v value) uniqueAddress(network string) string {
	address := v.required().address("", false)
	if address != "" {
		v.claim(network+" address", address)
	}
	return address
}

// dataFolder reads a folder that no other node on the same host has.
func (v value) dataFolder(address string) string {
	path := v.required().path()
	if path != "" && address != "" {
		v.claim("folder", Node{Address: address}.Host()+":"+path)
	}
	return path
}

func readSource(v value) *Source {
	field := v.fields("name", "address", "listen", "seed")
	s := &Source{Name: field("name").nodeName(), Address: field("address").uniqueAddress("TCP"), Seed: field("seed").seed()}
	s.Listen = field("listen").address(s.Address, true)
	return s
}

func readInput(v value) Input {
	field := v.fields("delay", "jitter", "loss", "duplicate", "reorder", "dropout", "dropout_every")
	in := Input{
		Delay:        field("delay").duration(0, 0, time.Minute),
		Jitter:       field("jitter").duration(0, 0, time.Minute),
		Loss:         field("loss").probability(),
		Duplicate:    field("duplicate").probability(),
		Reorder:      field("reorder").probability(),
		Dropout:      field("dropout").duration(0, 0, time.Hour),
		DropoutEvery: field("dropout_every").duration(0, 0, longest),
	}
	if in.Dropout > in.DropoutEvery {
		field("dropout").failf("needs a dropout_every that is at least as long")
	}
	return in
}

// storeChange is a time at which a store joins or leaves.
type storeChange struct {
	at    time.Time
	site  outcome.Site
	where value
}

func readSites(c *Cluster, v value) {
	for i, entry := range v.list(outcome.Sites, outcome.Sites) {
		field := entry.fields("name", "tiebreaker", "input", "drain_from", "ingest", "encoders", "stores")
		site := &c.Sites[i]
		site.Name, site.DrainFrom = field("name").uniqueName("site or region"), field("drain_from").time(time.Time{})
		site.Ingest = field("ingest").address("", false)
		if c.Source != nil {
			c.Source.Inputs[i] = readInput(field("input"))
		} else if field("input").present() {
			field("input").failf("describes the path from the simulated source, and the file has no source")
		}
		before := len(v.r.mistakes)
		for _, s := range field("stores").list(1, MaxNodesPerPlace) {
			store, itsChanges := readStore(s, outcome.Site(i))
			site.Stores = append(site.Stores, store)
			v.r.storeChanges[store.Group] = append(v.r.storeChanges[store.Group], itsChanges...)
		}
		checkOneMember(site, field("stores"))
		if len(v.r.mistakes) == before {
			for _, g := range c.Groups() {
				if len(g.Stores[i]) > 0 {
					checkCover(&Site{Name: site.Name, Stores: g.Stores[i]}, field("stores"))
				}
			}
		}
		for _, e := range field("encoders").list(0, MaxNodesPerPlace) {
			site.Encoders = append(site.Encoders, readEncoder(e, site))
		}
		readTiebreaker(c, site, field)
	}
}

func readEncoder(v value, site *Site) Encoder {
	field := v.fields("name", "address", "listen", "differ", "beside", "keep", "data", "habits", "group", "drain", "push", "push_cert", "push_key")
	e := Encoder{Name: field("name").nodeName(), Address: field("address").uniqueAddress("UDP"), Differ: field("differ").flag()}
	e.Group, e.Drain = field("group").group(), field("drain").flag()
	e.Listen = field("listen").address(e.Address, true)
	e.Keep, e.Habits = field("keep").duration(0, time.Second, time.Hour), readHabits(field("habits"))
	readGateway(&e, v, field)
	if field("data").present() {
		e.Data = field("data").dataFolder(e.Address)
	}
	if beside := field("beside"); beside.present() {
		e.Beside = beside.name()
		if !slices.ContainsFunc(site.Stores, func(s Store) bool { return s.Name == e.Beside }) {
			beside.failf("expected a store of %s, and it has none named %q", site.Name, e.Beside)
		} else if slices.ContainsFunc(site.Encoders, func(other Encoder) bool { return other.Beside == e.Beside }) {
			beside.failf("%s has an encoder beside it already", e.Beside)
		}
	}
	return e
}

func readStore(v value, site outcome.Site) (Store, []storeChange) {
	field := v.fields("name", "address", "listen", "data", "max_disk", "from", "until", "group", "member", "drain")
	s := Store{
		Name: field("name").nodeName(), Site: site, Group: field("group").group(), Address: field("address").uniqueAddress("TCP"),
		MaxDisk: field("max_disk").bytes(0), From: field("from").time(time.Time{}), Until: field("until").time(time.Time{}),
	}
	s.Listen, s.Data = field("listen").address(s.Address, true), field("data").dataFolder(s.Address)
	s.Member, s.Drain = field("member").flag(), field("drain").flag()
	var changes []storeChange
	if !s.From.IsZero() {
		changes = append(changes, storeChange{s.From, site, field("from")})
	}
	if !s.Until.IsZero() {
		changes = append(changes, storeChange{s.Until, site, field("until")})
		if !s.Until.After(s.From) {
			field("until").failf("must be after from")
		}
	}
	return s, changes
}

// checkCover demands a store for every slot. Cover can only end where a store's time does.
func checkCover(site *Site, where value) {
	covered := func(t time.Time) bool {
		return slices.ContainsFunc(site.Stores, func(s Store) bool {
			return !s.From.After(t) && (s.Until.IsZero() || s.Until.After(t))
		})
	}
	if !covered(time.Time{}) {
		where.failf("%s has no store for its earliest slots: leave out `from` on one", site.Name)
	}
	for _, s := range site.Stores {
		if !s.Until.IsZero() && !covered(s.Until) {
			where.failf("%s has no store from %s, when %s leaves", site.Name, s.Until.Format(time.RFC3339), s.Name)
		}
	}
}

func checkSpacing(changes []storeChange) {
	slices.SortStableFunc(changes, func(a, b storeChange) int { return a.at.Compare(b.at) })
	for i := 1; i < len(changes); i++ {
		if earlier, later := changes[i-1], changes[i]; earlier.site != later.site && later.at.Sub(earlier.at) < StoreChangeSpacing {
			later.where.failf("another site changes its stores only %s earlier (line %d); leave %s between sites",
				later.at.Sub(earlier.at), earlier.where.line, StoreChangeSpacing)
		}
	}
}

func readRegion(v value) Region {
	field := v.fields("name", "url", "archive", "packagers")
	region := Region{Name: field("name").uniqueName("site or region"), URL: field("url").url()}
	if field("archive").required().present() {
		region.Archive = readArchive(field("archive"))
	}
	hosts := map[string]bool{}
	for _, entry := range field("packagers").list(1, MaxNodesPerPlace) {
		p := readPackager(entry, region.Name)
		region.Packagers = append(region.Packagers, p)
		hosts[Node{Address: p.Address}.Host()] = true
	}
	// Two regions that share an archive would count as two copies and be one.
	if s3 := region.Archive.S3; s3 != nil {
		field("archive").claim("bucket and prefix", s3.Endpoint+"/"+s3.Bucket+"/"+s3.Prefix)
	}
	for _, p := range region.Packagers {
		if host := (Node{Address: p.Address}).Host(); region.Archive.Dir != "" && hosts[host] {
			field("archive").claim("folder", host+":"+region.Archive.Dir)
			delete(hosts, host)
		}
	}
	return region
}

func readPackager(v value, region string) Packager {
	field := v.fields("name", "viewers", "address", "listen", "data", "cache", "viewer_cert", "viewer_key", "group", "drain")
	p := Packager{
		Name: field("name").nodeName(), Region: region, Group: field("group").group(), Address: field("address").uniqueAddress("TCP"),
		Viewers: field("viewers").required().address("", true), Cache: field("cache").bytes(DefaultCache),
		ViewerCert: field("viewer_cert").path(), ViewerKey: field("viewer_key").path(), Drain: field("drain").flag(),
	}
	p.Listen, p.Data = field("listen").address(p.Address, true), field("data").dataFolder(p.Address)
	if p.Viewers != "" && p.Address != "" {
		field("viewers").claim("TCP address", p.ViewerAddress())
	}
	if (p.ViewerCert == "") != (p.ViewerKey == "") {
		v.failf("viewer_cert and viewer_key go together")
	}
	return p
}

func readArchive(v value) Archive {
	field := v.fields("dir", "s3", "retention", "spread")
	archive := Archive{Dir: field("dir").path(), Retention: field("retention").duration(0, 0, longest)}
	if field("s3").present() {
		s3 := field("s3").fields("endpoint", "region", "bucket", "prefix", "role")
		archive.S3 = &S3{
			Endpoint: s3("endpoint").required().url(), Region: s3("region").text(), Role: s3("role").flag(),
			Bucket: s3("bucket").required().text(), Prefix: strings.Trim(s3("prefix").text(), "/"),
		}
		if strings.Count(archive.S3.Endpoint, "/") > len("//") {
			s3("endpoint").failf("takes no path; give the bucket and the prefix by themselves")
		}
	}
	if field("dir").present() == field("s3").present() {
		v.failf("needs either dir or s3")
	}
	readSpread(&archive, field("spread"))
	return archive
}
