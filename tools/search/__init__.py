"""Measures the cost and the quality of keyword and hybrid searches."""
