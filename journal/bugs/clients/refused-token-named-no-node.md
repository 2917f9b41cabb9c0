# A refused token named no node

Among several URLs, the warning quoted the node's own words, and a node does not know the URL by which it was reached. The client now adds the URL, without its login, where it reads a refusal of the token or of the host name.
