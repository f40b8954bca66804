# The simulator of the third design

> **Current.**
