package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"

	"lockstep/internal/control/client"
	"lockstep/internal/operator/still"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

type channelSlateCmd struct {
	channelName
	Picture *os.File `arg:"" help:"A PNG, JPEG, WebP, GIF, BMP or TIFF file."`
	Print   bool     `help:"Change nothing, and print the value of slate_picture, for a cluster file or the API."`
}

func (c *channelSlateCmd) Run(ctx context.Context, of *channelCmd) error {
	file, err := io.ReadAll(io.LimitReader(c.Picture, still.MaxFileBytes+1))
	if err = errors.Join(err, c.Picture.Close()); err != nil {
		return client.Mistake(err)
	}
	if len(file) > still.MaxFileBytes {
		return client.Mistake(fmt.Errorf("%s is over %d MiB", c.Picture.Name(), still.MaxFileBytes>>20))
	}
	cluster, _, err := of.operator()
	if err != nil {
		return err
	}
	ch := cluster.Channel(c.Name)
	if ch == nil {
		return of.errNoChannel(c.Name)
	}
	picture, grey, err := still.Code(ctx, file, ch)
	if err != nil {
		return client.Mistake(fmt.Errorf("%s: %w", c.Picture.Name(), err))
	}
	if grey != nil {
		fmt.Fprintf(os.Stderr, "These tracks keep the grey slate, since they are HDR, or HEVC with parts: %s\n", strings.Join(grey, ", "))
	}
	if c.Print {
		fmt.Println(config.PictureText(picture))
		return nil
	}
	api, err := of.client()
	if err != nil {
		return err
	}
	keys := document.Keys{"slate_picture": config.PictureText(picture)}
	if _, err = api.Do(ctx, client.Request{Method: http.MethodPatch, Path: client.ChannelPath(c.Name), Body: keys}, new(any)); err == nil {
		fmt.Printf("Slates of %s that are not yet published will show %s.\n", c.Name, c.Picture.Name())
	}
	return err
}
