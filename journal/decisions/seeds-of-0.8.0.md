# The seeds of 0.8.0
