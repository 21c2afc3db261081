"""A recorder that knows which blocks each node has been given, and so what each of its answers must be."""
