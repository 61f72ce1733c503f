// Package policy decides when a site uses the rules of package paxos: when it leads a ballot, fetches
// a peer's copy, or gives a slot up. A mistake here can cost time or media, but never a second outcome.
package policy
