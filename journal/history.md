# History
