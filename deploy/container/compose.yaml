# Three sites and two regions on one machine, fed by the simulated source. It is for trying Lockstep:
# the sites share a host, and every node can read every key. Not tried with a container engine;
# docs/deployment.md has the commands, and says what has been checked.
name: lockstep

# A node's service, its host name and its name in the cluster file are the same.
x-node: &node
  image: lockstep
  pull_policy: never
  restart: unless-stopped
  cap_drop: [ALL]
  security_opt: ["no-new-privileges:true"]
  volumes: ["config:/etc/lockstep:ro"]

services:
  # Runs only when named. It writes the cluster file and the certificates, and can run any other command.
  operator:
    image: lockstep
    pull_policy: never
    build: {context: ../.., dockerfile: deploy/container/Containerfile}
    profiles: [tools]
    volumes: ["config:/etc/lockstep"]
    command:
      - init
      - /etc/lockstep/cluster.yaml
      - --data=/var/lib/lockstep
      - --channels=2
      - --bitrate-scale=0.02
      - --start-in=5s
      - --archive-retention=1h
      - --source=source
      - --stores=ashford=ashford-store-1
      - --encoders=ashford=ashford-encoder-1
      - --stores=brennan-point=brennan-point-store-1
      - --encoders=brennan-point=brennan-point-encoder-1
      - --stores=coralline=coralline-store-1
      - --encoders=coralline=coralline-encoder-1
      - --packagers=north=north-packager-1
      - --packagers=south=south-packager-1

  source:
    <<: *node
    command: [source, --config=/etc/lockstep/cluster.yaml, --name=source]
    depends_on: [ashford-encoder-1, brennan-point-encoder-1, coralline-encoder-1] # it looks up their addresses

  ashford-encoder-1:
    <<: *node
    command: [encoder, --config=/etc/lockstep/cluster.yaml, --name=ashford-encoder-1]
    volumes: ["config:/etc/lockstep:ro", "ashford-encoder-1:/var/lib/lockstep"]
  ashford-store-1:
    <<: *node
    command: [store, --config=/etc/lockstep/cluster.yaml, --name=ashford-store-1]
    volumes: ["config:/etc/lockstep:ro", "ashford-store-1:/var/lib/lockstep"]

  brennan-point-encoder-1:
    <<: *node
    command: [encoder, --config=/etc/lockstep/cluster.yaml, --name=brennan-point-encoder-1]
    volumes: ["config:/etc/lockstep:ro", "brennan-point-encoder-1:/var/lib/lockstep"]
  brennan-point-store-1:
    <<: *node
    command: [store, --config=/etc/lockstep/cluster.yaml, --name=brennan-point-store-1]
    volumes: ["config:/etc/lockstep:ro", "brennan-point-store-1:/var/lib/lockstep"]

  coralline-encoder-1:
    <<: *node
    command: [encoder, --config=/etc/lockstep/cluster.yaml, --name=coralline-encoder-1]
    volumes: ["config:/etc/lockstep:ro", "coralline-encoder-1:/var/lib/lockstep"]
  coralline-store-1:
    <<: *node
    command: [store, --config=/etc/lockstep/cluster.yaml, --name=coralline-store-1]
    volumes: ["config:/etc/lockstep:ro", "coralline-store-1:/var/lib/lockstep"]

  north-packager-1:
    <<: *node
    command: [packager, --config=/etc/lockstep/cluster.yaml, --name=north-packager-1]
    volumes: ["config:/etc/lockstep:ro", "north-packager-1:/var/lib/lockstep"]
    ports: ["127.0.0.1:8040:7101"]
  south-packager-1:
    <<: *node
    command: [packager, --config=/etc/lockstep/cluster.yaml, --name=south-packager-1]
    volumes: ["config:/etc/lockstep:ro", "south-packager-1:/var/lib/lockstep"]
    ports: ["127.0.0.1:8050:7101"]

volumes:
  config:
  ashford-store-1:
  brennan-point-store-1:
  coralline-store-1:
  ashford-encoder-1:
  brennan-point-encoder-1:
  coralline-encoder-1:
  north-packager-1:
  south-packager-1:
