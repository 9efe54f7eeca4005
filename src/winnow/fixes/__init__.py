"""Replays a bug against other builds: is it fixed, and which build brought it in?"""
