"""Checks a live plant's promises from outside. See docs/developing.md."""
