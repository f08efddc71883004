//! The quota, the choice among holders, and the search for a copy.
