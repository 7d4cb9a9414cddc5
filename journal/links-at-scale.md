# Sixteen and sixty-four machines

Each goal for real links, with its figure.
