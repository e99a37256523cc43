# Public feeders get their answer in time
