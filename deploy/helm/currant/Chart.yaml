apiVersion: v2
name: currant
description: The nodes of a Currant cluster, as its topology file lists them. See docs/containers.md.
version: 0.4.0
appVersion: 0.4.0
# Pods have the label apps.kubernetes.io/pod-index from this release on.
kubeVersion: ">=1.28.0-0"
