# Longer than the retention
