"""A black-box check of what Millrace promises its clients. See README.md."""
