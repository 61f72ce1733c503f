package main

import (
	"fmt"

	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
)

type certsCmd struct {
	clusterFlags

	Issue           certsIssueCmd  `cmd:"" help:"Make the authority if there is none, and every certificate that is missing, wrong or within 90 days of its end."`
	NewUser         certsUserCmd   `cmd:"" name:"user" help:"Make a credential for a person or a tool, with one of three roles."`
	Renew           certsRenewCmd  `cmd:"" help:"Give nodes and users a new key and certificate."`
	AddAuthority    certsAddCmd    `cmd:"" help:"Start a rotation: trust a second authority, which signs from now on."`
	RetireAuthority certsRetireCmd `cmd:"" help:"End a rotation: trust only the newest authority."`
}

// change applies one step to the credentials folder and prints what the operator does next.
func (c *certsCmd) change(step func(dir string, cluster *config.Cluster) error, next string) error {
	cluster, err := c.load()
	if err != nil {
		return err
	}
	if err := step(cluster.Credentials, cluster); err != nil {
		return err
	}
	if err := pki.CheckAuthorityLasts(cluster.Credentials); err != nil {
		fmt.Printf("%s is written, but %v. %s\n", cluster.Credentials, err, next)
		return nil
	}
	fmt.Printf("%s is up to date. %s\n", cluster.Credentials, next)
	return nil
}

type certsIssueCmd struct{}

func (certsIssueCmd) Run(certs *certsCmd) error {
	return certs.change(pki.Issue, "Each node needs ca.pem and its own <name>.pem, and for protected channels wrapping.key; authority.pem stays here.")
}

type certsUserCmd struct {
	Name string `arg:"" help:"The user's name. The credential is NAME.pem."`
	Role string `required:"" enum:"reader,operator,admin" help:"A reader sees status and metrics. An operator also changes channels. An admin also erases, shortens and changes nodes."`
}

func (c *certsUserCmd) Run(certs *certsCmd) error {
	issue := func(dir string, cluster *config.Cluster) error {
		return pki.IssueUser(dir, cluster, c.Name, pki.Role(c.Role))
	}
	return certs.change(issue, fmt.Sprintf("The user needs ca.pem and %s.pem, and gives commands --user %s.", c.Name, c.Name))
}

type certsRenewCmd struct {
	Names []string `arg:"" optional:"" help:"Whose certificates (default: everyone's)."`
}

func (c *certsRenewCmd) Run(certs *certsCmd) error {
	renew := func(dir string, cluster *config.Cluster) error { return pki.Renew(dir, cluster, c.Names...) }
	return certs.change(renew, "Copy ca.pem and each <name>.pem to its holder, Prometheus included. Nodes pick theirs up without a restart.")
}

type certsAddCmd struct {
	File string `arg:"" optional:"" type:"existingfile" help:"Your own authority: its certificate, any above that, and its key, in PEM (default: make one)."`
}

func (c *certsAddCmd) Run(certs *certsCmd) error {
	add := func(dir string, _ *config.Cluster) error { return pki.AddAuthority(dir, c.File) }
	return certs.change(add, "Copy ca.pem to every node, encoder, operator and Prometheus, and only then run `lockstep certs renew`.")
}

type certsRetireCmd struct{}

func (certsRetireCmd) Run(certs *certsCmd) error {
	return certs.change(pki.RetireAuthority, "Once every holder has its renewed <name>.pem, Prometheus included, copy ca.pem to all of them.")
}
