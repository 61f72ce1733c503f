package draft

import "lockstep/internal/plan/document"

// MakeMember has a store hold its site's copy of the control log, in place of the one that does.
func (d *Draft) MakeMember(name, reason string) error {
	nodes, err := d.nodes()
	if err != nil {
		return err
	}
	store := nodes.Nodes().Store(name)
	if store == nil {
		return refuse(NotFound, "there is no store named %.80q", name)
	}
	parts, was := d.Parts(), nodes.Nodes().Sites[store.Site].Member().Name
	for _, p := range parts {
		if p.Kind == document.Node && p.Name == was {
			delete(p.Keys, "member")
		}
		if p.Kind == document.Node && p.Name == name {
			p.Keys["member"] = true
		}
	}
	d.note("reassign", document.Node, name, document.Of(document.Keys{"was_member": was, "reason": reason}))
	return d.SetParts(parts)
}
