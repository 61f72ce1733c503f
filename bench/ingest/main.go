// Command ingest measures what a store costs: processor time, disk writes and memory for segments
// that are checked, synced and decided by three real store processes. It needs Linux.
//
//	go run ./bench/ingest -size 4096                     flat out
//	go run ./bench/ingest -scale 1 -live -chunks 8       the reference ladder, streamed in real time
//	go run ./bench/ingest -size 100 -slots 1800 -restart an hour of history, and then a crash
//	go run ./bench/ingest -size 4096 -peer https://localhost:8443/upload -peer-cert cert.pem -peer-pid 123
//
// With -peer, the same uploads go to another CMAF receiver, also over HTTP/1.1 and TLS 1.3.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"time"
)

var (
	dir      = flag.String("dir", os.TempDir(), "a folder on the disk to use")
	channels = flag.Int("channels", 400, "channels of six tracks")
	slots    = flag.Int64("slots", 20, "slots to measure, after three of warm-up")
	size     = flag.Int("size", 0, "bytes in every segment, at 25 frames a second; 0 for the reference ladder and rates")
	scale    = flag.Float64("scale", 0.05, "bitrate scale of the reference ladder")
	clients  = flag.Int("clients", 64, "connections to each receiver; with -chunks, one for each track")
	live     = flag.Bool("live", false, "send each slot at its time, not as fast as possible")
	chunks   = flag.Int("chunks", 1, "stream each segment in so many chunks; more than 1 implies -live")
	streams  = flag.Bool("streams", false, "send whole segments on upload streams, as Lockstep's encoders do, and not as a request each")
	sites    = flag.Int("sites", 3, "sites to run; 2 leaves one down, and 1 decides nothing but has the disk to itself")
	cores    = flag.String("cores", "4", "GOMAXPROCS of each store")
	restart  = flag.Bool("restart", false, "at the end, kill a store three times, and time how soon it votes again")
	outage   = flag.Duration("outage", 0, "at the end, pause two stores for so long, and time how soon the live edge is back")
	binary   = flag.String("binary", "", "the lockstep program; by default it is built from this checkout")
	seed     = flag.Uint64("seed", rand.Uint64(), "seed of the segments' sizes and bytes")

	peer     = flag.String("peer", "", "measure the receiver at this URL in place of the stores")
	peerCert = flag.String("peer-cert", "", "its certificate")
	peerPid  = flag.Int("peer-pid", 0, "its process")
)

const warmUp = 3 // slots

func main() {
	flag.Parse()
	*live = *live || *chunks > 1
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	run := runStores
	if *peer != "" {
		run = runPeer
	}
	err := run(ctx)
	if stop(); err != nil {
		log.Fatal(err)
	}
}

// measure sends the segments and prints what each receiver spent on it. settle returns when the
// receivers have finished with that many slots.
func measure(ctx context.Context, l *load, settle func(slots int64) error) error {
	// Until a site has shown for a slot or two of real time that its encoder delivers, stores send each other
	// their copies. Flat out, that would last for much of the run.
	l.live = true
	if err := l.send(ctx, 0, warmUp); err != nil {
		return err
	}
	l.live = *live
	before, err := usageOf(l.receivers)
	if err != nil {
		return err
	}
	began, bytesBefore := time.Now(), l.bytes.Load()
	l.acks = nil
	if err := l.send(ctx, warmUp, warmUp+*slots); err != nil {
		return err
	}
	settleErr := settle(warmUp + *slots)
	took := time.Since(began).Seconds()
	after, err := usageOf(l.receivers)
	if err != nil {
		return err
	}

	segments, bytes := float64(int64(len(l.tracks))**slots), float64(l.bytes.Load()-bytesBefore)
	fmt.Printf("seed %d: %.0f segments of %.0f bytes in %.1f s; %s\n", *seed, segments, bytes/segments, took, l.ackTimes())
	for i, r := range l.receivers {
		cpu := after[i].cpu - before[i].cpu
		fmt.Printf("%-22s %6.0f segments/s per core, %.2f Gbit/s per core, %.2f cores, %.3f written per byte, %d MiB at most\n",
			r.name, segments/cpu, bytes*8e-9/cpu, cpu/took, float64(after[i].written-before[i].written)/bytes, after[i].peakMemory>>20)
	}
	return settleErr
}
