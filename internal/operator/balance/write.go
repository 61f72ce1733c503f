package balance

import (
	"bytes"
	"slices"
	"time"

	"go.yaml.in/yaml/v3"

	"lockstep/internal/plan/config"
)

// tidyAfter is how long a move stays in the file beyond the retention. Until it goes, the old stores pass
// uploads on, and stand in for new ones that never came.
const tidyAfter = 7 * 24 * time.Hour

// Write returns text, the file that c was read from, with the proposal's moves. It keeps the file's
// comments, names and paths. Moves that are long past are folded into `group`, and the channel keeps its encoders.
func (p *Proposal) Write(c *config.Cluster, text []byte, now time.Time) ([]byte, error) {
	var file yaml.Node
	if err := yaml.Unmarshal(text, &file); err != nil {
		return nil, err
	}
	for i, ch := range c.Channels {
		group, moves := ch.Group, slices.Clone(ch.Moves)
		for len(moves) > 0 && now.Sub(moves[0].From) > config.MoveTakes+c.Retention+tidyAfter {
			group, moves = moves[0].To, moves[1:]
		}
		to, isMoved := p.To[ch]
		if isMoved {
			moves = append(moves, config.Move{From: p.From, To: to})
		}
		if !isMoved && len(moves) == len(ch.Moves) {
			continue
		}
		entries := valueOf(file.Content[0], "channels").Content
		if hasAnchor(entries[i]) { // other channels may use it, so it is left as it is and merged into a new entry
			entries[i] = &yaml.Node{Kind: yaml.MappingNode, Style: entries[i].Style, Content: []*yaml.Node{{Kind: yaml.ScalarNode, Value: "<<"}, entries[i]}}
		}
		entry := entries[i]
		if group != ch.Group {
			*valueOf(entry, "group") = yaml.Node{Kind: yaml.ScalarNode, Value: config.GroupLabel(group)}
			folded := *ch
			folded.Group = group
			if sites, kept := c.SameEncoders(ch, c, &folded); kept < sites && ch.Encoders == "" && ch.End > ch.SlotFrom(now) {
				*valueOf(entry, "encoders") = yaml.Node{Kind: yaml.ScalarNode, Value: config.GroupLabel(ch.Group)}
			}
		}
		type written struct {
			To   string    `yaml:"to"`
			From time.Time `yaml:"from"`
		}
		list := []written{}
		for _, m := range moves {
			list = append(list, written{config.GroupLabel(m.To), m.From.UTC()})
		}
		node := valueOf(entry, "moves")
		if err := node.Encode(list); err != nil {
			return nil, err
		}
		node.Style = yaml.FlowStyle
	}
	return encode(&file)
}

func encode(file *yaml.Node) ([]byte, error) {
	var out bytes.Buffer
	encoder := yaml.NewEncoder(&out)
	encoder.SetIndent(2)
	err := encoder.Encode(file)
	return out.Bytes(), err
}

func hasAnchor(node *yaml.Node) bool {
	return node.Anchor != "" || slices.ContainsFunc(node.Content, hasAnchor)
}

// valueOf returns a key's value in a mapping, which gets the key if it lacks it.
func valueOf(mapping *yaml.Node, key string) *yaml.Node {
	if mapping.Alias != nil {
		mapping = mapping.Alias
	}
	for pair := range slices.Chunk(mapping.Content, 2) {
		if pair[0].Value == key {
			return pair[1]
		}
	}
	value := new(yaml.Node)
	mapping.Content = append(mapping.Content, &yaml.Node{Kind: yaml.ScalarNode, Value: key}, value)
	return value
}
