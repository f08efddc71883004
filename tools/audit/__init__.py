"""A black-box check of the documented promises. It uses only the Python client and the command."""
