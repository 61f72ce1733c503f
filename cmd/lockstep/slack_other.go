//go:build !linux

package main

func relaxTimers(bool) {}
