"""The code behind `winnow init` and `winnow check`, which help a user write a target file that
works.
"""
