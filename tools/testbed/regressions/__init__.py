"""Regression tests of bugs that showed only on a real cluster."""
