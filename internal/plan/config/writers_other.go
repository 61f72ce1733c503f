//go:build !linux

package config

func hasWriter(string) bool { return false }
