import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";

/** A temporary devnet with a gateway, run through the tessera binary. */
export class TestNetwork {
  directory = mkdtempSync(join(tmpdir(), "tessera-webtest-"));
  executable = join(this.directory, "tessera");
  globalFlags = ["--dir", join(this.directory, "devnet"), "--json"];
  url = "";
  token = "";
  /** @type {import("node:child_process").ChildProcess | undefined} */
  gateway;

  /** @param {string[]} devnetFlags */
  async start(...devnetFlags) {
    execFileSync("go", ["build", "-o", this.executable, "github.com/tevora-clearing/tessera/cmd/tessera"]);
    this.runCommand("devnet", "up", "--detach", ...devnetFlags);
    await this.startGateway();
  }

  /** Returns the command's JSON result. @param {string[]} commandArguments */
  runCommand(...commandArguments) {
    return JSON.parse(execFileSync(this.executable, [...this.globalFlags, ...commandArguments], { encoding: "utf8", stdio: "pipe" }));
  }

  async startGateway() {
    const gateway = spawn(this.executable, [...this.globalFlags, "gateway", "--listen", "127.0.0.1:0"], {
      stdio: ["ignore", "pipe", "inherit"],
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

  /** @param {number} ledger */
  killLedger(ledger) {
    for (const replica of this.runCommand("devnet", "status").replicas) {
      if (replica.ledger === ledger && replica.pid > 0) process.kill(replica.pid, "SIGKILL");
    }
  }

  async stop() {
    await this.killGateway();
    this.runCommand("devnet", "down");
    rmSync(this.directory, { recursive: true });
  }
}
