"""What the stories share. ../README.md says which module to begin with."""
