# Simulation

## Problem

A counter that wraps around only at large bounds hides its defect beyond the depth that a breadth-first search reaches.
`check` found none of five such defects in minutes, and TLC's simulation found each in seconds.
