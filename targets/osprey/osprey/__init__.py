"""Osprey: an os-ken controller whose replicas share their state through etcd."""
