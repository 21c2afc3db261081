# Quick steps
