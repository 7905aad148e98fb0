"""Clients that load a cluster and write down what they see. They judge nothing."""
