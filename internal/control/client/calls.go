package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"

	"lockstep/internal/control/api"
	"lockstep/internal/control/catalog"
	"lockstep/internal/control/draft"
	"lockstep/internal/control/state"
)

// ChannelPath returns a channel's Request.Path.
func ChannelPath(name string) string { return "channels/" + url.PathEscape(name) }

// Channels returns the channels of all pages. stage and group may be empty.
func (c *Client) Channels(ctx context.Context, stage, group string) ([]api.Listed, error) {
	all := []api.Listed{}
	for after := ""; ; {
		var page api.Channels
		query := url.Values{"stage": {stage}, "group": {group}, "after": {after}, "limit": {strconv.Itoa(api.MaxPage)}}
		_, err := c.Do(ctx, Request{Method: http.MethodGet, Path: "channels", Query: query}, &page)
		all, after = append(all, page.Channels...), page.Next
		if err != nil || after == "" {
			return all, err
		}
	}
}

// History returns the changes after a revision, of all pages. of may name one channel, ladder or node.
func (c *Client) History(ctx context.Context, of url.Values, after uint64) ([]*state.Event, error) {
	all := []*state.Event{}
	for {
		var page api.History
		query := url.Values{"after": {strconv.FormatUint(after, 10)}, "limit": {strconv.Itoa(api.MaxPage)}}
		for kind, name := range of {
			query[kind] = name
		}
		_, err := c.Do(ctx, Request{Method: http.MethodGet, Path: "history", Query: query}, &page)
		all, after = append(all, page.Changes...), page.Next
		if err != nil || after == 0 {
			return all, err
		}
	}
}

// Export returns the whole plan.
func (c *Client) Export(ctx context.Context, archived bool) (exported api.Exported, err error) {
	_, err = c.Do(ctx, Request{Method: http.MethodGet, Path: "export", Query: url.Values{"archived": {strconv.FormatBool(archived)}}, Whole: true}, &exported)
	return exported, err
}

// Apply applies a file.
func (c *Client) Apply(ctx context.Context, a draft.Application, dryRun bool) (applied api.Applied, err error) {
	_, err = c.Do(ctx, Request{Method: http.MethodPost, Path: "apply", Body: a, DryRun: dryRun, Whole: true}, &applied)
	return applied, err
}

// Catalog returns the archives' catalog, with one channel's rules if one is named.
func (c *Client) Catalog(ctx context.Context, channel string) (rules catalog.State, err error) {
	_, err = c.Do(ctx, Request{Method: http.MethodGet, Path: "catalog", Query: url.Values{"channel": {channel}}}, &rules)
	return rules, err
}

// ChangeCatalog gives the catalog an admin's command.
func (c *Client) ChangeCatalog(ctx context.Context, command api.CatalogCommand) error {
	_, err := c.Do(ctx, Request{Method: http.MethodPost, Path: "catalog", Body: command}, new(api.CatalogCommand))
	return err
}

// Release says for a dead node that it holds nothing more of the channels that it has lost.
func (c *Client) Release(ctx context.Context, node string) (released api.Released, err error) {
	_, err = c.Do(ctx, Request{Method: http.MethodPost, Path: "nodes/" + url.PathEscape(node) + "/release"}, &released)
	return released, err
}
