package watch

import (
	"encoding/base64"
	"encoding/hex"
	"errors"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"lockstep/audit/layout"
	"lockstep/audit/record"
)

type eventStream struct {
	Timescale int64 `xml:"timescale,attr"`
	Offset    int64 `xml:"presentationTimeOffset,attr"`
	Events    []struct {
		ID       string `xml:"id,attr"`
		Time     int64  `xml:"presentationTime,attr"`
		Duration int64  `xml:"duration,attr"`
		Section  string `xml:"Signal>Binary"`
	} `xml:"Event"`
}

// attributesOf reads a tag's attributes, none of which may have a comma.
func attributesOf(attributes string) map[string]string {
	values := map[string]string{}
	for attribute := range strings.SplitSeq(attributes, ",") {
		name, value, _ := strings.Cut(attribute, "=")
		values[name] = strings.Trim(value, `"`)
	}
	return values
}

// parseDateRange reads the attributes of a date range that starts a break.
func parseDateRange(attributes string) (record.Break, error) {
	values := attributesOf(attributes)
	_, id, _ := strings.Cut(values["ID"], "-")
	start, badStart := time.Parse(time.RFC3339Nano, values["START-DATE"])
	seconds, badLength := strconv.ParseFloat(values["PLANNED-DURATION"], 64)
	section, badSection := hex.DecodeString(strings.TrimPrefix(values["SCTE35-OUT"], "0x"))
	b := record.Break{ID: id, Start: start.UnixMilli(), Planned: int64(math.Round(seconds * 1000)), Section: xxh3.Hash(section)}
	return b, errors.Join(badStart, badLength, badSection)
}

// breaks places a Period's events as a player does: from the Period's start, less the offset.
func (p period) breaks(ch *layout.Channel) (all []record.Break, err error) {
	for _, stream := range p.Streams {
		if stream.Timescale <= 0 {
			return nil, errors.New("an EventStream has no timescale")
		}
		for _, e := range stream.Events {
			section, err := base64.StdEncoding.DecodeString(e.Section)
			if err != nil {
				return nil, err
			}
			after := time.Duration(float64(e.Time-stream.Offset) / float64(stream.Timescale) * 1e9)
			all = append(all, record.Break{
				ID: e.ID, Start: ch.Start(p.ID).Add(after).UnixMilli(), Planned: e.Duration * 1000 / stream.Timescale, Section: xxh3.Hash(section),
			})
		}
	}
	return all, nil
}
