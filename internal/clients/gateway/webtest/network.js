import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { cpSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";

/** A profile directory and its gateway, run through the tessera binary. */
export class TestProfile {
  url = "";
  token = "";
  /** @type {import("node:child_process").ChildProcess | undefined} */
  gateway;

  /** @param {string} directory holds the binary and all profiles @param {string} name */
  constructor(directory, name) {
    this.directory = directory;
    this.executable = join(directory, "tessera");
    this.profileDirectory = join(directory, name);
    this.globalFlags = ["--dir", this.profileDirectory, "--json"];
  }

  /** Returns the command's JSON result. @param {string[]} commandArguments */
  runCommand(...commandArguments) {
    return JSON.parse(execFileSync(this.executable, [...this.globalFlags, ...commandArguments], { encoding: "utf8", stdio: "pipe" }));
  }

  /** @param {string[]} flags @param {Record<string, string>} variables of the environment */
  async startGateway(address = "127.0.0.1:0", flags = [], variables = {}) {
    const gateway = spawn(this.executable, [...this.globalFlags, "gateway", "--listen", address, ...flags], {
      env: { ...process.env, ...variables },
      stdio: ["ignore", "pipe", "pipe"],
    });
    createInterface(gateway.stderr).on("line", (line) => {
      if (!line.includes('"msg":"request"')) console.error(line);
    });
    this.gateway = gateway;
    const [output] = await once(gateway.stdout, "data");
    const result = JSON.parse(output);
    this.url = result.url;
    this.token = readFileSync(result.token_file, "utf8").trim();
  }

  async killGateway() {
    if (this.gateway?.kill("SIGKILL")) await once(this.gateway, "exit");
  }
}

/** A temporary devnet. Its profile has every key and an auditor's certificate. */
export class TestNetwork extends TestProfile {
  /** @type {TestProfile[]} */
  clients = [];

  constructor() {
    super(mkdtempSync(join(tmpdir(), "tessera-webtest-")), "devnet");
  }

  /** @param {string[]} devnetFlags */
  async start(...devnetFlags) {
    execFileSync("go", ["build", "-o", this.executable, "github.com/tevora-clearing/tessera/cmd/tessera"]);
    this.runCommand("devnet", "up", "--detach", ...devnetFlags);
    await this.startGateway();
  }

  /**
   * Starts the gateway of a new profile that has its own certificate and only the key keyName.
   * @param {string} role @param {string} keyName @param {string[]} certificateFlags
   */
  async startClient(role, keyName, ...certificateFlags) {
    const client = new TestProfile(this.directory, role);
    this.clients.push(client);
    client.runCommand("manifest", "install", join(this.profileDirectory, "manifest.json"));
    const publicKey = client.runCommand("certificate", "request").public_key;
    const certificate = join(this.directory, `${role}.pem`);
    this.runCommand("certificate", "issue", publicKey, "--name", role, "--role", role, "--output", certificate, ...certificateFlags);
    client.runCommand("certificate", "install", certificate);
    const keyFile = join("keys", `${keyName}.key`);
    cpSync(join(this.profileDirectory, keyFile), join(client.profileDirectory, keyFile));
    await client.startGateway();
    return client;
  }

  /** Returns the IDs of the processes that got signal. @param {number} ledger */
  killLedger(ledger, signal = "SIGKILL") {
    /** @type {{ledger: number, pid: number}[]} */
    const replicas = this.runCommand("devnet", "status").replicas;
    const pids = replicas.filter((replica) => replica.ledger === ledger && replica.pid > 0).map((replica) => replica.pid);
    for (const pid of pids) process.kill(pid, signal);
    return pids;
  }

  async stop() {
    for (const profile of [this, ...this.clients]) await profile.killGateway();
    this.runCommand("devnet", "down");
    rmSync(this.directory, { recursive: true });
  }
}
