apiVersion: v2
name: lockstep
description: Sites and regions of a Lockstep cluster. docs/kubernetes.md has the steps, and says what has not been tested.
version: 0.6.0
kubeVersion: ">=1.27.0-0"
