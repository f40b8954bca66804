# Refilling
