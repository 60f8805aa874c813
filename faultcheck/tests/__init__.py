"""Tests that each rule of the checker can fail."""
