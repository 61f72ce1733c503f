// Command medialog-writes runs the production media log under one site's load, with direct or
// buffered files and with streamed or whole segments, and prints how long after a slot's end its
// copies are durable. Direct and streamed is what ships; journal/media-log.md has the figures.
//
//	go run ./experiments/medialog-writes -dir /on/the/disk/to/test
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/base/disk"
	"lockstep/internal/store/medialog"
)

const (
	segment = 2 * time.Second
	piece   = 128 << 10
)

var (
	dir      = flag.String("dir", os.TempDir(), "a folder on the disk to test")
	channels = flag.Int("channels", 400, "channels of six tracks")
	scale    = flag.Float64("scale", 1, "bitrate scale")
	slots    = flag.Int("slots", 5, "slots in each run")
	chunks   = flag.Int("chunks", 8, "chunks in a streamed segment")

	ladderKbits = []float64{7500, 4500, 2400, 1100, 400, 128}
)

// bufferedFile is the loser: the same preallocated file, written through the page cache.
type bufferedFile struct{ *os.File }

func (f bufferedFile) Sync() error { return disk.SyncData(f.File) }

func (f bufferedFile) Allocate(size int64) error { return disk.Allocate(f.File, size) }

type bufferedDir struct{ disk.Dir }

func (d bufferedDir) Create(name string) (disk.File, error) {
	f, err := os.Create(filepath.Join(string(d.Dir), name))
	return bufferedFile{f}, err
}

func direct(data string) disk.Folder   { return medialog.Folder(data) }
func buffered(data string) disk.Folder { return bufferedDir{medialog.Folder(data).Dir} }

func main() {
	flag.Parse()
	fmt.Println("writes    upload    durable after the slot's end: median, worst   CPU s/GB   written/ingested")
	for _, c := range []struct {
		name   string
		folder func(data string) disk.Folder
		chunks int
	}{
		{"direct    streamed", direct, *chunks},
		{"buffered  streamed", buffered, *chunks},
		{"direct    whole   ", direct, 1},
		{"buffered  whole   ", buffered, 1},
	} {
		result, err := run(c.folder, c.chunks)
		if err != nil {
			result = err.Error()
		}
		fmt.Println(c.name, result)
	}
}

func run(folder func(data string) disk.Folder, chunks int) (result string, err error) {
	data, err := os.MkdirTemp(*dir, "medialog-writes")
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(data)) }()
	var sizes []int
	var perSlot int64
	for i := range *channels * len(ladderKbits) {
		sizes = append(sizes, int(ladderKbits[i%len(ladderKbits)]*1000/8*segment.Seconds()**scale))
		perSlot += int64(sizes[i])
	}
	media, err := medialog.Open(medialog.Options{Data: data, Rate: perSlot / 2, Log: slog.Default(), Folder: folder(data)})
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, media.Close()) }()
	noise := make([]byte, sizes[0])
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)

	time.Sleep(segment) // a store, too, starts before its first upload
	start, cpuBefore := time.Now(), cpu()
	lags := make([]time.Duration, len(sizes)**slots)
	var uploads errgroup.Group
	for track, size := range sizes {
		uploads.Go(func() error {
			for slot := range *slots {
				begin := start.Add(time.Duration(slot) * segment)
				if err := upload(media, noise[:size], chunks, begin); err != nil {
					return err
				}
				lags[track**slots+slot] = time.Since(begin) - segment
			}
			return nil
		})
	}
	if err := uploads.Wait(); err != nil {
		return "", err
	}
	slices.Sort(lags)
	ingested := float64(perSlot) * float64(*slots)
	return fmt.Sprintf("%35d ms %5d ms %8.2f %12.3f", lags[len(lags)/2].Milliseconds(), lags[len(lags)-1].Milliseconds(),
		(cpu()-cpuBefore).Seconds()/ingested*1e9, float64(media.Stats().Written)/ingested), nil
}

// upload appends each chunk when its last frame would exist.
func upload(media *medialog.Log, bytes []byte, chunks int, begin time.Time) error {
	c, err := media.Begin(medialog.Ingest)
	if err != nil {
		return err
	}
	defer c.Close()
	for i := range chunks {
		time.Sleep(time.Until(begin.Add(segment * time.Duration(i+1) / time.Duration(chunks))))
		for p := range slices.Chunk(bytes[len(bytes)*i/chunks:len(bytes)*(i+1)/chunks], piece) {
			if err := c.Append(p); err != nil {
				return err
			}
		}
	}
	_, err = c.Commit()
	return err
}

func cpu() time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		log.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
