"""Times actors with and without cached sessions through each client."""
