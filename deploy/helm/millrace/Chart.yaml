apiVersion: v2
name: millrace
description: A parallel continuous query engine that routes work by backlog
version: 0.7.0
appVersion: 0.7.0
kubeVersion: ">=1.23.0-0"
